# Excluded rows were bid

A model found this while testing the commands. `N` under `Include (Y/N)`, and a blank among `x` marks, did not exclude a row. Nor did a subtitle `Do not bid`, or `Last week` outside the id column or before another subtitle.

## Cause

Titles were compared whole with a list, and only listed values counted. Rows without a requested cell were deleted before subtitles were read, and any subtitle ended the last.

## Fix

Titles, values and subtitles share one grammar: filler words are removed, and an including or excluding word must remain, possibly negated. In a column of answers, a row counts only if its own answer clearly lets it. A subtitle lasts until its opposite, and a note can name the row that it excludes. In a roster, an unknown subtitle left of the ids is an error.

Matching single words refuses `Fuel included: N` and `Quote no.`, so the whole phrase decides.

**Still open:** the words are English. Refusing every unknown column with a no would refuse `Hazmat` and `Team`. `known_issue_exclusion_in_another_language_is_refused` shows it.

Tests: those of `tests/sheets/exclusions.rs`.
