# Harmless columns, notes and worksheets are refused

**Open.** A model found it with `submit` and dry runs, while it tried to break the rules against silent misreadings. Each case gets an error that names the cell, and nothing is sent.

| Sheet | Taken for |
|---|---|
| `Latest DAT` beside `price` | A corrected price |
| `Drops`, `Picks` or `Transit` with only 1 and blanks | Marks that select rows |
| A first column of references such as `#A12`, if one row lacks one | Rows that are commented out |
| A worksheet `Archive` or `History` with another lane | Lanes that would be dropped |
| A roster's note `do not use old phone number` | An exclusion |

**Why it stays.** Each rule prevents a silent wrong bid, which is worse. Earlier exemptions for such cases caused new misreadings, and none was attempted for these.
The same model saw `OK` and `NO` under `Margin OK`, an untitled column of `T` and `F`, and the note `do not quote driver out` pass, once each. Those are [exclusions in unknown words](bug-exclusions-in-unknown-words.md).

**Test.** `known_issue_column_that_resembles_a_correction_or_marks_is_read` in `tally-sheets`.
