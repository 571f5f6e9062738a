# The currency column overruled a title

A model found this while testing the commands. In a USD download, prices under `Rates CAD Week 10` or `Linehaul + fuel in CAD` were bid as USD.

## Cause

A mention that may be a name, an exchange rate or another charge cannot contradict a row, and those three tests were too wide. Any capitalised next word made a name.

## Fix

A name needs a word such as `Logistics` after the mark, or `from` before it. An exchange rate must be in the mark's own phrase, and a charge must be the clause's subject. The cost is that a title with an unusual firm name that contains a mark is refused.

Tests: `title_is_not_overruled_by_the_currency_column`.
