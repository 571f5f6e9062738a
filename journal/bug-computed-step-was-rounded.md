# A computed step was rounded

A model found this while testing the commands. A `price_step` of `=1/200` in the format `0.00` became 0.01, and a demand of `=5/2` in the format `0` became 3.

## Cause

The fix for hidden digits took every computed number of a lane sheet as shown.

## Fix

Hidden digits are an error. Only a computed `min_price` or `max_price` is still taken as shown, if that differs by at most half a cent and 0.01%, since `=1764.71*0.85` shown as 1500.00 is ordinary. The cost is that a step of `=10/3`, which the last release took as shown, needs `ROUND`.

Tests: `computed_grid_must_show_its_digits`.
