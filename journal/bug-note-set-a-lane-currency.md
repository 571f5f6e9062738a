# A note set a lane's currency

A model found this while testing the commands. In a lane sheet without a currency, the note `CAD 50` gave its lane the currency CAD, without an error.

## Cause

A note that is only an amount was read as a statement of the row's currency, in order to refuse `1850 CAD` beside a price in USD.

## Fix

Such a note is compared with the currency that the sheet or the round states, and never supplies one.

Tests: `amount_in_a_note_checks_the_currency_but_never_sets_it`.
