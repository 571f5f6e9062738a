# An invalid bid can also be refused as `late`

**Open.** A model found it in the [review of version 3](review-of-version-3.md).

**Cause.** An entry node screens an invalid bid out, so the log never has it. After the close, other nodes know only that it is absent, and sign `late`.
A client that resends it can thus see both reasons. The bid is refused either way.

**Fix to try.** A node screens the bytes of a submission that arrives after the close before it answers. That lets late uploads take the workers' time during
decryption, so it needs a quota. A query has no bytes, so its answer would stay `late`. It was not attempted, since it would leave that case.
Only a log of invalid bids gives all nodes one reason. Every node would have to verify those, which is the flood that screening prevents.

**Expected failure:** `known_issue_nodes_give_different_reasons_for_an_invalid_bid` in `tally-sim`.
