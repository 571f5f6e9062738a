# A flag column was inverted

A model found this while testing the commands. Under `Bid / No bid` or `Include/Exclude`, a row with N was bid and a row with Y was refused.

## Cause

All words of a title were combined, and a negation applied to all of them, so the title counted as excluding.

## Fix

A title loses its second alternative before it is classified, and a negation applies to the words after it. If the excluding answer comes first, nothing separates the two, or a negation may belong to an unknown word, a plain answer is an error. The cost is that such a column must be retitled.

The grammar had also lost `D.N.U.`, `OutOfService`, `No - bid` and `Include #`, which the last release refused, so a value is now also compared without its punctuation. `confirmed` under `Cancelled` and the note `old price` exclude a row too.

Tests: `title_with_both_answers_is_never_inverted`, `exclusion_is_found_in_any_spelling`.
