# Exclusions in a workbook were missed

A model found this while testing the commands. A row was bid although a rule in an `x14` extension struck it through, its `Include` formula had a stale Y, or its `Status` formula had no result.

## Cause

An extension stores the format inline and the ranges after it, and only the classic form was read. Faults were checked only in used columns.

## Fix

Both forms are read. A formula without a confirmed result is an error in any column that can exclude its row. The cost is that a library's workbook with text formulas under `Status` or `Notes` must be recalculated first.

The evaluator also refused correct results: it now knows `^`, `INT` and `CEILING.MATH`, and aggregates skip blanks and text.

**Still open:** a stale result is taken if all of its inputs are in columns without any cell, since older tests read such a workbook. `known_issue_stale_result_of_blank_inputs_is_refused` shows it. An uncomputed formula in a title is ignored, since refusing it would refuse `=TODAY()`; see `known_issue_uncomputed_title_is_refused`.

Tests: `conditional_format_in_an_extension_is_checked`, `formula_that_can_exclude_a_row_needs_a_current_result`, `powers_rounding_and_aggregates_are_checked`, `stale_result_of_a_cleared_cell_in_a_used_column_is_refused`.
