# Reading sheets as a person sees them

## Problem

The first bid is final, and the reader took the stored value of the first column whose title
matched. Twelve small inputs showed seven silent misreads and five refusals of ordinary sheets. They
have three causes:

1. **The stored value is not the displayed one:** number formats, merges, uncomputed formulas.
2. **The reader chose** between two columns, or dropped one that changed the meaning.
3. **The sheet said more than was checked:** a route, a currency, an extra field.

So there are now three layers. `grid` produces what a person sees, `header` returns every column
that can be meant and never picks among price or status columns, and `prices::echo` compares all
that a row repeats with the manifest.

## Choices

| Question | Options | Choice |
|---|---|---|
| Last week's sheet | A round number in the download; compare the repeated terms | Compare. A stamp is lost in a carrier's own sheet, and would refuse a correct reuse when nothing changed. The comparison has to survive a spreadsheet's CSV round trip: lost zeros and accents, and reformatted numbers and dates. |
| A price merged over four lanes | Four bids; an error | An error, since it can also be the price of the bundle. A merged origin in a lane sheet is filled down. |
| `=B2/0.85` | Stored value; displayed value; refuse | Stored, rounded up. The displayed value could bid below the carrier's floor. If the display is on a lower step and the grid is coarser than the display, it is an error. Without the second condition, half of all computed prices on a one-cent grid would be refused. |
| `$1,850` | Other cells first; the grid first | Other cells. If they contradict the grid, the result is an error and not a guess. The repeated `min_price` is no evidence, because we wrote it and the carrier did not. |
| Further columns of a lane sheet | A list of known titles; all; all but suspicious ones | All but hidden ones and titles such as `Target rate` or `Incumbent`. A list drops `Hazmat class`, and publishing all would sign the exchange's budget into a public document. Each omission is a warning. The word list cannot be complete, so the command prints what it publishes. |
| Similar carrier ids | Case folding; one UTS 39 skeleton; two | Two: of the id as written, and of its uppercase. One key that folds both case and shape equates `I` and `L` by way of `l`, which would refuse distinct four-letter carrier codes. A lowercase skeleton equates `RN` and `M`. |
| An uncomputed formula | Refuse every formula with 0; only with `fullCalcOnLoad` | Every one for a price. Elsewhere only with that flag, which libraries set, or a true 0 in a detail could never be published. |
| The xlsx reader | Replace calamine; add passes | Add passes. calamine has no hidden rows and no limits, but handles many writers' quirks. The cost is below. |
| Number formats | The `ssfmt` crate; a small parser | A parser of 130 lines. We need a format's parts (currency, decimal places, hidden zero), not only its rendering. |

A row with an unquoted comma *and* an omitted last cell has as many fields as the header. It is
caught only if most other rows are shorter. A single such row cannot be told from a valid one.

## Cost

Release builds, three runs each, on a loaded 32-core machine. The old build ignores the three detail
columns and uses mimalloc; the new one is the carrier's build with the system allocator.

| `exchange create --dry-run` | Before (s) | After (s) |
|---|---|---|
| 3,000 lanes, xlsx | 0.01 | 0.03 |
| 50,000 lanes, CSV | 0.08 to 0.17 | 0.27 to 0.30 |
| 50,000 lanes, xlsx | 0.16 | 0.49 to 0.52 |
| `roster list`, 40,000 carriers | 0.17 to 0.19 | 0.22 to 0.23 |
| `roster list`, 500,000 carriers | 2.5 to 2.9 | 3.4 to 3.6 |

`carrier preview` of a full download takes 0.08 s for 3,000 prices in xlsx and 0.57 s for 50,000, of
which 0.05 s loads the round. Encrypting those bids takes far longer, so we left it.

## Small files that expand

The old limit counted cells, but each cell copied up to 1,000 bytes of a shared string, and the
library read all shared strings before the first cell. Now every part is first expanded through a
fixed buffer, and text, rows and errors are counted too.

| Input | Before | After |
|---|---|---|
| 576 kB xlsx, 9 million cells of one long shared string | reported to exhaust 8 GiB | 0.83 s, 10 MiB |
| 1 MB xlsx, one string of 1 GB | 4.7 s, 2.9 GiB | 0.04 s, 58 MiB |
| 209 kB xlsx, one string of 200 MB | | 0.05 s, 58 MiB |
| 24 MB CSV, 6 million bad rows | reported at 2.4 GiB | 0.22 s, 223 MiB |

Our first version counted cells only while it stored them, and took 3.0 s and 385 MiB to refuse 11
million short ones. Counting them in the layout pass gave 0.87 s and 10 MiB.

## Checks on other inputs

177 mechanical variants of a price sheet, a lane sheet and a roster (encodings, delimiters, titles,
number spellings) gave no wrong price. One ordinary form is still refused on purpose: `1.85E+03` in
CSV, where the digits may be lost. Details are text, so `1 310` and `1310` stay different there.

## A second look: word lists fail open

The reader passed its twelve examples, so we wrote 528 new inputs of the same kinds, with the expected
value fixed first, as CSV, with openpyxl and through LibreOffice. They aim at weak points, so the
counts say nothing about how often real sheets fail, and the fixes were made with these inputs in view.

| Through the command | As expected | Silently read otherwise | Ordinary, but refused |
|---|---|---|---|
| Before | 318 | 139 | 71 |
| After | 505 | 15 | 8 |

Nearly all misreads had one cause. Each check began with a list of words, and **a word that was not
listed turned the check off**: `Price (2026)` beside `Amount`, a route under `Pickup`, `CDN`, a roster
column `Compliance: On hold`. Longer lists only move that edge, so the checks now use the values where
they can.

| Kind | Now | Rejected alternative |
|---|---|---|
| Price column | Another column competes if half of its numbers lie on their lanes' grids. Beside a plain `Price` or `Bid`, it also needs a title about prices. | Any column on the grid: a carrier's `Cost` and scratch columns always are. |
| Routes | A cell in any column is compared if it names a city of the round, or has the form `City, ST`. | More aliases: `Pickup` as often holds a weekday. |
| Unquoted comma in a record of the right length | A bare number in a column for notes, or a `price_step` above `min_price` that would join it as thousands | Requiring quotes: `1850,2` under `price,trucks` is valid. |
| Currency | Any `[$symbol]` of a number format counts, known or not. Of several in a note, the one after `in` does. | All ISO 4217 codes in any text: `ALL`, `TOP` and `CUP` are words. |
| Notes and totals | A row that names no lane and has no digit as its price cannot lose a bid, so it is ignored. | |

That last rule had a fault of its own, which the same inputs caught. It skipped the header of a second
table with another column order, and then bid its miles. Such a header is now an error.

Of the 15 that remain, we consider 10 to be read as written: an untitled scratch column beside
`price`, a `round` or `carrier_id` column, a comma that no rule can see, `Price (per mile)` or `(cents)`
with a price on the grid, lane ids that differ in case, `Min price (2026)` beside `Floor`, and the
carrier ids `100001` and `MC-1000-01` beside `MC-100001`. Five are real and rare: a strikethrough of
part of a cell, which the library does not report, and from two writers each, text hidden by `;;;` and
a number format with a condition.

Searching every title for currency names made a 24 MB file of headers take 89 s in a debug build.
Currencies are now found only for the columns that are used, by the first byte of each mark.

## From lists of bad words to lists of good ones

Three weeks of use found the same mistake three times: a list of what is dangerous, with everything else allowed.

| Subject | The list missed | Now |
|---|---|---|
| Columns to publish | `Walk-away`, `Max we will pay`, `Customer` | Only known titles. Single known words were not enough: `Max` and `rate` are both needed, for `Max weight` and `Rate basis`. `Notes` is left out, since it can hold anything. |
| Marks in a number format | `₽`, `Ft`, and `R$` in built-in format 44, whose `$` was deleted | Any text in the format that is not a known mark or a unit such as `/mi` is refused. |
| Last week's download | A round with the same lanes | The download has a `round_id` column. A title row or a file property would not survive copying rows or saving as CSV. |

Titles and notes are prose, so they cannot be refused for an unknown word. Their list now has every current ISO 4217 code but
`ALL`, `CUP` and `TOP`, and the usual symbols and names. Many are also words: a first version read a title cell `Mode, TL` as
Turkish lira, and a contact `Bob` as bolivianos. Such a mark counts only in the price's own title, alone in brackets, after `in`,
or alone in a cell with its exact case.

A format was read by its first section, so `[=0]"-";#,##0.00` seemed to hide every price. It also missed the reverse, a mark that
only a later section shows. Each cell now gets the section that its value selects. Two more faults turned up on the way: `$`
fitted every code that ends in `D`, such as `AED`, and a lane whose own currency was not recognized accepted any.
