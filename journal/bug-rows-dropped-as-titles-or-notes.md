# Rows of data were dropped as titles, notes or totals

A model found this while testing the commands. Rows sorted above the header vanished in all kinds of sheet. So did a row with another delimiter, a second table in other columns, a mistyped lane of a carrier named `Total Haulage`, and a roster's last row with a name and no key.

## Cause

A row was classified by its position and wording, and then deleted unread.

## Fix

The table keeps every row, and each reader searches the ignored ones for its own kind of data: a lane with an amount, the values of a lane, a key, or a receipt's `bid_id`. Text is also split at the other delimiters. An unknown id is recognized by having the pattern of the known ones. A blank price beside an amount in a column for text is refused too.

A lane and any amount is too wide a rule for lanes numbered 1, 2, 3: `Week,12,2027` has both. A number is an id only where an id would stand, and with an amount on that lane's grid. The cost is that a footnote which quotes another valid price for a lane is refused.

All new checks together raised `exchange create --dry-run` of 50,000 lanes with notes from 0.84-1.08 s to 2.08-2.17 s, in three runs each on a heavily loaded machine, the newer build without link-time optimization. A price sheet with 590,000 rows of prose took 30 s instead of 1 s, in one run.

Tests: `data_above_the_header_is_refused`, `priced_row_is_never_taken_for_a_note`, `price_in_a_column_for_text_is_refused`, `carrier_without_a_key_is_no_footnote`. `ordinary_titles_and_footnotes_are_ignored` guards the other side.
