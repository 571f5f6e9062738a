# A second table with a currency was bid

A model found this while testing the commands. Amounts below `Trip,Break-even (USD)`, `,Total miles` or `Operating costs` were bid. Above a header, `,1900` and a carrier with a truncated key were dropped.

## Cause

Any title with a currency was a unit, `Total miles` was a total, and every word of a subtitle had to be known.

## Fix

A title is a unit only if it has nothing but currency and price words. A label without a value is no total. A subtitle is judged by its noun, with at most one unknown word before it. A lone valid price, or a part of a key, above the header is an error.

Tests: `second_table_is_refused_with_a_currency_or_a_longer_title`, `incomplete_row_above_the_header_is_refused`.
