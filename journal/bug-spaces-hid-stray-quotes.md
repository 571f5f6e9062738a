# Spaces hid stray quotation marks

A model found this while testing the commands. With `CHI-DAL,"rush, 1850` above `ATL-MIA, pallets 48", 1900`, CHI-DAL was bid at 1900. A properly quoted note of two lines that ended in a comma was refused, and an unquoted `USD 2,45` before a notes column was bid at 2.

## Cause

A delimiter before a space counted as prose, and one before the closing mark as proof of a stray mark. Only bare digits could be the halves of a split amount.

## Fix

A continuation line with a row's number of delimiters is a row if it has an id like the record's own, or if the first line has a value in a required column. A line with words in place of the id is prose. A split price is recognized with its currency or unit.

Tests: `stray_quotation_marks_are_refused_with_spaces_after_delimiters`, `quoted_note_can_have_lines_with_commas`, `decimal_comma_is_found_beside_a_currency_or_a_unit`.
