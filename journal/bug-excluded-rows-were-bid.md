# Excluded rows were bid

A model found this while testing the commands. `N` under `Include (Y/N)`, and a blank among `x` marks, did not exclude a row. Nor did a subtitle `Do not bid`, or `Last week` outside the id column or before another subtitle.

## Cause

Titles were compared whole with a list, and only listed values counted. Rows without a requested cell were deleted before subtitles were read, and any subtitle ended the last.

## Fix

Titles, values and subtitles share one grammar: filler words are removed, and an including or excluding word must remain, possibly negated. In a column of answers, a row counts only if its own answer clearly lets it. A subtitle lasts until its opposite, and a note can name the row that it excludes. In a roster, an unknown subtitle left of the ids is an error.

Matching single words refuses `Fuel included: N` and `Quote no.`, so the whole phrase decides.

The words are English, so `nein` under `Mitfahren` was bid. Now a column with an unknown title is an error if its answers differ between rows and one of them is in another language. `differing_answers_in_another_language_need_a_known_title` shows it.

Marks and answers under other unknown titles [are now refused too](bug-exclusions-in-unknown-words.md).

Tests: those of `tests/sheets/exclusions.rs`.
