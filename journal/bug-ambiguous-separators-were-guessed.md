# A point was taken for thousands, and a decimal comma for a delimiter

**Open in part.** Models found both with `carrier preview`, which exited with 0.

| Sheet | Reading | Cause | Now an error if |
|---|---|---|---|
| `$1.850`, or `1.850` below `All rates per mile` | 1850 | The grid chose the separator, unless the column's title said `per mile`. | A `$` or `£` precedes it, except on a lane in a currency such as CLP. Or a title, a note or a cell of its row gives the unit as a distance. |
| `L1,1850,50` under `lane_id,price,trucks` | 1850, and 50 trucks | Only a column of notes was checked for cents. | The cents would change the step, and something suggests them. |

Cents are suggested by a leading zero, a grid with steps below 1, text in the same column, another row that ends with its price, or a column whose numbers of several digits are all usual cents, such as 50 and 75.
The remedy is a decimal point in the price, or `--decimal-separator point`. A tester saw needless errors for 75 under `Detention`, and for `$1,850` below `RPM Logistics`.
So a column of charges or codes needs [strong evidence](bug-title-hid-split-cents.md), and no note makes `$1,850` a rate per mile.

**Tests.** `rate_per_mile_is_not_read_as_thousands`, which used to expect 1850 for `$1.850` under `Rate`, and the two `number_after_a_price_is_refused_` tests.

**No reader can find the rest.** `L1,1850,5` under `lane_id,price,trucks` is byte for byte a correct row for five trucks. So is a sheet whose only row has 50, which release 0.3.0 reads and a test requires: an attempt to refuse it failed only `damaged_structure_is_never_read_silently`, on those very bytes.
Refusing those would refuse every CSV file with whole prices before a count. No spreadsheet writes such a decimal comma, since it quotes the field or uses semicolons.

**Expected failure:** `known_issue_decimal_comma_without_other_evidence_is_refused`.
