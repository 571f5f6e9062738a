# A decimal comma split a price

A model found this while testing the commands. `2,45` in every row was bid as 2, although each record was longer than the header.

## Cause

A blank extra field in all rows was excused as a trailing delimiter, unless the amount had three whole digits.

## Fix

The excuse does not hold if two fields up to the last required column can be one amount, and the last column is optional.

A record that also omits its last field has the right length. `L1,1850,50` under `lane_id,price,trucks` is then byte for byte a valid row, so no rule can refuse it alone.

Under a column of notes, a bare number that can continue the price is refused, since notes are rarely numbers. At first only the last field was checked, so `L1,2,45,rush` under `lane_id,price,notes,owner` was bid as 2. The cost is that a true note `45` needs a word. `decimal_comma_before_a_further_note_is_refused` shows it.

Tests: `decimal_comma_is_not_excused_as_a_trailing_delimiter`.
