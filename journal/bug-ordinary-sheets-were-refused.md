# Ordinary sheets were refused

A model found this while testing the commands. The stricter checks for excluded and dropped rows refused `Rate hold (days)`, `Backup carrier`, `excl. VAT`, `Hold at 34F`, `Draft bid`, `Q1 2027` and `Generated by TMS`. No release had this bug.

## Cause

One word decided: any number counted as a flag, any text under an excluding title as a yes, and any number beside an id as a price.

## Fix

A column with a unit, or with numbers other than 0 and 1, holds quantities. A title that can list items excludes only by a plain answer. A time or a number with a unit is no price, and an id must have the prefix that all of the table's ids share.

The cost is that a yes under a plain `Drop`, or a no under `Submitted`, does not exclude a lane. Taking every `Include <noun>` for another subject would bid N under `Include load`, so subjects remain a list.

Tests: `column_or_note_about_another_subject_excludes_nothing`, `title_or_footnote_that_resembles_data_is_ignored`.
