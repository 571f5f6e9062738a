# `claim` missed the deadline while it downloaded its own bids

**Found.** A model found it while testing the commands on node processes. With 200 saved bids and one from another device, it
downloaded 4.2 MB at 1 Mbit/s before it declared any.

**Cause.** The recovery preceded all declarations, and its request kept the count of receipts from its start.

**Fix.** Bids with a verdict are declared first. Each request has the current count, so only the first list is long. The page
shares that request.

**Regression.** A model that tested the fix found that a second device then declared again what was already declared, and
without a quorum reported no receipts. So the saved bids go first only if the lists take over 30 s, or half of the time to
the deadline. With a limit of 3 s, the same case abandoned a list under way and downloaded 6.8 MB.

**Test.** `other_devices_bids_are_neither_hidden_nor_downloaded_first_or_twice`.
