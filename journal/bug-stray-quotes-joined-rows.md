# Stray quotation marks joined CSV rows

A model found this while testing the commands. Two ditto marks gave a lane the next row's price. One forgotten closing mark gave a carrier another's key.

## Cause

Only a mark that stayed open to the end of the file was noticed. Any later mark closed it.

## Fix

`grid/quotes.rs` examines each quoted field in the source text. It is refused if a mark stands at the wrong end of a field, or if its lines look like records of the header. The same applies within one row that has too few fields.

Refusing every line break would refuse notes and addresses. A first version took the second line of the note `Minimum` / `$1,500` for a record, so an amount in the id column is no evidence.

Tests: `stray_quotation_marks_are_refused`.
