# The first row became a part of the header

A model found this while testing the commands. With a merged title beside `Carrier ID (MC number)`, a roster lost its first carrier.

## Cause

The titles of two rows were joined and then cut at the first bracket, which removed the lower row's text.

## Fix

A complete row is not paired if the id column matches only through that cut. The header's rows are also searched for data, like titles.

Tests: `first_row_is_not_joined_with_a_header_that_has_notes`.
