# Unsent bids, and bids on two devices

## Exactly the last review

The page had two sets of unsent prices: the entries in the table, and the encrypted bids in the book.
A review showed the first, and sending released the second as well. So a lane that had been blanked
was still sent, and a retyped price was not.

| Option | Result |
|---|---|
| Say in the review that other bids are also sent | It already did, in one sentence under a title with another count. |
| Send only the reviewed lanes, and keep the others unsent | A blanked lane's bid would wait behind the Send button. |
| One set: encrypted bids are entries, and a review replaces all unsent bids | Chosen. The command already worked this way. |

`BidBook::replace_unsent_bids` does it for both, atomically, and fails if an offer has no matching
ciphertext. Resuming is a separate call that never releases an unsent bid. Before, the page did not
resume at all while it had an unsent bid.

## Merging

A book holds one bid per lane, so a merge keeps the one that can count: accepted, then undecided,
refused, unsent, and defective. A duplicate's evidence includes the first bid's receipt, so even a
copy that was saved before it was sent becomes accepted, without the network.

Two different bids that are both undecided do not fit. Keeping both needs a new stored format, for a
state that lasts until the next answer. The merge keeps its own and asks for the file again.

## A bare `submit`

It uses the latest saved round, without asking which round is current, so that prepared bids leave
one round trip sooner. Asking first would have put that round trip back before the close. It now asks
after sending, and fails if the saved round was cancelled or has been followed by another.
