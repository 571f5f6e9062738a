# Hidden digits changed a price

A model found this while testing the commands. `=881*2.1`, shown as `$1,850`, was bid at 1855. A computed `min_price` shown as 1500.00 became 1500.0035.

## Cause

The displayed value was computed only for a number with more than 6 decimal places.

## Fix

Every number has its displayed value. A price is refused if the two give different steps, in either direction, also in the format `General`. The exchange's computed `min_price` is taken as shown, within the bounds in `bug-computed-step-was-rounded.md`. Any other of its numbers is refused if digits are hidden, since a step of 0.005 shown as 0.01 can mean either. A format that shows only thousands hides the value.

We dropped the exception for a grid as fine as the display (see `sheets.md`): the documents promise none. The cost is that a computed price on a one-cent grid often needs `ROUND`.

Tests: `hidden_digits_never_change_the_step`, `grid_is_never_built_from_hidden_digits`.
