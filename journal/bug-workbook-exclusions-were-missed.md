# Exclusions in a workbook were missed

A model found this while testing the commands. A row was bid although a rule in an `x14` extension struck it through, its `Include` formula had a stale Y, or its `Status` formula had no result.

## Cause

An extension stores the format inline and the ranges after it, and only the classic form was read. Faults were checked only in used columns.

## Fix

Both forms are read. A formula without a confirmed result is an error in any column that can exclude its row. The cost is that a library's workbook with text formulas under `Status` or `Notes` must be recalculated first.

The evaluator also refused correct results: it now knows `^`, `INT` and `CEILING.MATH`, and aggregates skip blanks and text.

A stale result was also taken if all of its inputs were in columns without any cell. That exception existed only for a test's workbook, whose formula lacked its input and which a spreadsheet shows as 0. The workbook now has the input, and the exception is gone: `stale_result_of_an_emptied_column_is_refused`.

An uncomputed formula in a title, subtitle or footnote was ignored, also `="Prices in "&H1`. Refusing all would refuse `=TODAY()`. It is now an error if it can copy another cell's text, or if its own text names a currency, a lane or an exclusion: `uncomputed_title_or_note_is_refused_if_it_can_affect_rows`.

Tests: `conditional_format_in_an_extension_is_checked`, `formula_that_can_exclude_a_row_needs_a_current_result`, `powers_rounding_and_aggregates_are_checked`, `stale_result_of_a_cleared_cell_in_a_used_column_is_refused`.
