# Cells that show something else were accepted

A model found this while testing the commands. A wrong route passed if it was struck through. So did a price that was partly struck through, under a conditional format, in a Thai date format, or the outdated result of a formula.

## Cause

An error in a repeated term was taken for a blank. The cell reader reports none of the others.

## Fix

Errors in repeated terms are returned. Our own pass over the XML finds struck parts and conditional formats. Such a cell keeps its text, so that a note still counts, and is an error only if it is used. Conditions are not evaluated, so a rule that could apply is refused.

Some libraries mark every workbook for recalculation, so refusing all of their formulas would refuse correct sheets. `grid/formula.rs` recomputes simple ones, and the rest are refused.

A formula whose inputs were all blank kept its stored result until [a later fix](bug-workbook-exclusions-were-missed.md).

Tests: `strikethrough_of_a_route_of_a_part_or_by_a_rule_is_refused`, `number_that_is_shown_as_a_date_or_in_thousands_is_refused`, `result_that_no_spreadsheet_computed_must_follow_from_its_formula`.
