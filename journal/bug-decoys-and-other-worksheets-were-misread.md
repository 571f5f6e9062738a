# Marked decoys were bid, and other worksheets were ignored

A model found these while testing `carrier preview`. Each exited with 0.

| Sheet | Reading | Cause | Now an error if |
|---|---|---|---|
| A price with the note, column or subtitle `Decoy` | A real bid | The word excluded nothing. | The row has a price. A row whose price is `decoy` uses the old list. |
| `$1.850` under `Rate per mile` | 1850 | The grid chose the separator. | That makes thousands of a rate per distance. |
| 1900.4 under a conditional `$#,##0` | 1905 | A rule's decimal places were ignored. | The rule can hide a digit. |
| 1900.0004 as `General` | 1905 | Ten digits were assumed to show. | It is whole in seven digits, which the default width shows. |
| `All prices are in CAD` in a text box or a worksheet of terms | USD | Neither was read. | It contradicts the lane. A worksheet with numbers is about those. |
| Prices on a worksheet without the header | Dropped | It was not read. | It shares no lane with the table. One that does is a table of costs or miles. |
| `Not this week`, `Per Mike do not bid` | Bid | No deciding word remained. | Always |
| `ATL-MIA.1900` | Dropped | A point split no field. | Always |

**A regression,** which another model found: a text box on a hidden worksheet set the currency of a lane sheet. Outside texts now apply only to a carrier's prices,
which they can only refuse (`text_box_never_sets_the_currency_of_a_lane`). The check of other worksheets was also off if the table listed the lane without a price, and a statement needed the word `in`
(`other_worksheet_is_checked_for_unpriced_lanes_and_short_statements`).

The same tester's other finds led to the rules for [unknown words](bug-exclusions-in-unknown-words.md) and [ambiguous separators](bug-ambiguous-separators-were-guessed.md).

**Fixed later,** after a model's reading:

| Sheet | Now an error if | Test |
|---|---|---|
| A `General` number in a narrow column | The width hides some of its cents. The reader assumes the default font. | `digits_that_an_extension_or_a_narrow_column_hides_are_refused` |
| A rounding rule in an `x14` extension | The rule can hide a digit | The same |
| Lanes or carriers on a worksheet without the header | It shares no id with the table, and its name does not set it aside | `lanes_or_carriers_on_a_worksheet_without_the_header_are_refused` |

Tests: `priced_row_that_is_marked_as_a_decoy_is_refused`, `rate_per_mile_is_not_read_as_thousands`, `digits_that_a_rule_or_the_width_can_hide_are_refused`,
`other_worksheet_or_text_box_cannot_hide_a_price_or_a_currency`, `exclusion_can_name_only_a_period_or_start_with_its_source`, `row_with_a_point_for_its_delimiter_is_refused`.
