# Freight terms and addresses were refused

A model found this while testing the commands. `All in`, `Can drop`, `In/Out`, `Exclude holidays` and `Active customer` were refused as exclusions, the notes `1/load` and `50/hr` as split prices, and a quoted address as joined rows.

## Cause

The checks ignored a title's subject, a note's unit, and whether a number was part of a sentence.

## Fix

A title about a party, days or an ability decides nothing. In a lane sheet, `In/Out` with only directions is no flag, so `Out` meant as "out of the round" is published. After a price of at least 500, a rate per hour or stop is a note, as is one digit other than 5 with a unit; an unquoted `1850,2/load` is therefore 1850. A quoted line that starts with several words and has a space after each comma is text.

`1850,50/load` can be either, and is still refused.

Tests: `freight_term_in_a_title_excludes_nothing`, `rate_in_a_note_is_not_a_split_price`, `quoted_address_can_have_a_postal_code`.
