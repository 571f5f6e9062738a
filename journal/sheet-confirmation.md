# What a price sheet's reader does not understand

## Problem

Three weeks of simulated use, by models, made two wrong final bids: a row whose `carrier_id` named another carrier, and a row with a
`capacity` of 0. Two older faults had the same cause: a note such as `decided against`, and the `5` of `L1,1850,5`. The reader
ignored every cell that no list of words matched, and each earlier fix had made a list longer.

## Options

| Option | Verdict |
|---|---|
| Longer lists | Rejected. Any new phrase is a wrong bid again. |
| Refuse all text that is not understood | Rejected. `team drivers` in a note would refuse a sheet, with no remedy but editing it. |
| Print a warning | Rejected by itself. A script sends the bids and discards it. |
| List the unread cells, and require confirmation | Chosen. The lists now say what is harmless, so a gap in them costs a question and not a bid. |

It costs scripts a `--yes` if their sheets have notes, and with `--yes` the old risk remains. Constant columns, known subjects such
as `Equipment`, totals, and footnotes that name no priced lane are not listed, since a question on every sheet would teach people to confirm unread.

A contradiction is an error, which `--yes` does not override: a quantity below 1, or another carrier. Under an unknown title, a 0 among small
whole numbers counts as a quantity. That refused a column `Slot` of an existing test, so the list of harmless measures has that word.

Lane sheets and rosters use the same search, for their notes, columns without a title and subtitles. They get only a warning: an error would stop
the exchanges' weekly scripts, and a lane can still be withdrawn. Other columns are left out, since each contact's name would be listed.

## Names

The first design compared every value under `Carrier` with the id. It would have refused `Carrier,Sterling` above the header of carrier `MC-1`, which an
existing test has as an ordinary title. The page has only its own roster entry, so it cannot look a name up. A value that cannot be compared must now only be the same in all
priced rows. A sheet of one other carrier, by name alone, is therefore still accepted, with a warning that names the cell. A question would stop every script whose sheet has its own firm's name.

The first version also missed a carrier that is named only in the first row of its group, if that row has no price.

## Checks

A tool rewrote three sheets as people and spreadsheets save them. All 67 variants with a capacity of 0 were refused. So were 60 of 62 with another
carrier; the other two had lost that column. Of the 67 variants of a valid sheet, one had a needless warning, for a row of units with only `$`.
