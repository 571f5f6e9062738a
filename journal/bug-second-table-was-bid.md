# The amounts of a second table were bid

A model found this while testing the commands. Below `Route,Miles`, a lane's miles were bid.

## Cause

A second header was recognized only by a known title.

## Fix

Any short text in the price column, followed by priced rows, is a header, unless it is a unit, a sentence or a labelled note. A subtitle of two cells, such as `Region,Midwest`, is refused with it.

Tests: `second_table_with_unknown_titles_is_refused`.
