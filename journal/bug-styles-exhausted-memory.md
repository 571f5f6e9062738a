# A small workbook exhausted memory

A model found this while testing the commands. A file of 4 kB with one long format code and 40,000 styles aborted the command.

## Cause

The cell reader copies a format code and a font name for each style. Tags and texts were limited, but not their product.

## Fix

The product is limited before the cell reader starts, and we parse each code once. By reading, a relationship's target was likewise copied for each worksheet, so both of those are now limited first.

Tests: `text_that_is_copied_for_each_style_or_worksheet_is_limited`.
