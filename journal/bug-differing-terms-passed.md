# Differing terms passed as equal

A model found this while testing the commands. `10 F` passed for `-10 F`, and `2027-04-03` for `2027-03-04`. `Price (per mile)` was bid on a lane with a flat rate basis. A detail of -10 in the format `0" deg-F"` was published without its sign.

## Cause

The comparison dropped all punctuation and sorted the numbers of a date. The formatter took any dash in a format for the sign.

## Fix

Signs, comparison operators and decimal marks must agree. Day and month may be swapped only if exactly one date starts with its year. The price column's title is compared with a lane's rate basis, and cents are refused. Only a section for negative values can supply a sign.

Tests: `detail_with_another_sign_or_order_differs`, `price_on_another_basis_than_the_lane_has_is_refused`, `dash_in_a_unit_is_not_the_sign`.
