# Six malicious nodes can fill every disk

**Open.** A model found it in the [review](cryptography-review.md).

**Cause.** A batch counts against its sender's quota only until it has 7 acknowledgements. Six of those can be malicious, and the receiver's own is the seventh. So
nothing bounds the bytes that a node stores in a round. The round's blocks and batch ids also stay in memory. A full disk stops a node, but makes no result wrong.

**Fix to try.** Each batch names its origin under a signature, and each origin has a budget for the round that follows from the manifest. That changes a signed
and stored format. Blocks would also have to leave memory. It was not attempted.

**Expected failure:** `known_issue_six_peers_exceed_their_quotas` in `tally-replica`.
