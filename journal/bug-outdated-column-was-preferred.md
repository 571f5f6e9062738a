# A hidden or outdated column was preferred

A model found this while testing the commands. A hidden `Min price` won over a visible `Min price (USD)`, and `Public key` over `Public key (new)`. A hidden roster row gave no warning.

## Cause

The exact title always won, and only the lane sheet's id column was checked for being hidden.

## Fix

For amounts, demand and keys, the name with any note competes. For other required columns, it does if the note says that it is newer, or if the plain one is hidden. Lanes and rosters share one list of warnings.

Tests: `two_versions_of_a_column_are_ambiguous`, `hidden_column_is_ambiguous_or_causes_a_warning`, `hidden_roster_row_causes_a_warning`.
