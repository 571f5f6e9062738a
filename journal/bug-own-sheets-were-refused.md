# Sheets that `tally` wrote were refused

A model found this while testing the commands. The CSV of `--unfilled` was refused for a `min_price` of 0.50. A receipt for lane `007` was called invalid once a spreadsheet had saved it as `7`.

## Cause

`0.50,255.50` was taken for a split amount, although it has a decimal point and the next column is not `price_step`. Receipts compared ids exactly.

## Fix

A split needs a whole amount directly before `price_step`. A receipt's id may be altered as in a price sheet, if only its own lane fits.

Tests: `written_lanes_are_read_back_although_their_numbers_look_split`, `download_has_only_known_details_and_is_checked_against_its_round`.
