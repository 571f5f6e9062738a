# A stated currency was ignored

A model found this while testing the commands. Prices above `All prices are in CAD` were bid as USD if `Thank you` followed, if the sheet also mentioned USD, or if it had the download's `currency` column.

## Cause

Only trailing sentences were footnotes. A conflict gave the same result as no mention, and the first source that named a currency hid the others.

## Fix

`StatedCurrencies` gives each note a scope: the rows below it, or all rows if none follows. Every direct statement must agree with the row.

Treating all mentions alike refuses `Prices in USD` beside `Tolls are billed in CAD`, and a carrier named `CDN Logistics`. Other charges, exchange rates and names therefore count only where nothing else decides. A lane's known details, such as `Pallets: EUR`, and notes on other charges no longer set its currency.

Tests: those of `tests/sheets/currencies.rs`.
