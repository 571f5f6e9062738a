# Six malicious nodes can fill every disk

**Open.** A model found it in the [review](cryptography-review.md).

**Cause.** A batch counts against its sender's quota only until it has 7 acknowledgements. Six of those can be malicious, and the receiver's own is the seventh. So
nothing bounds the bytes that a node stores in a round. The round's blocks and batch ids also stay in memory. A full disk stops a node, but makes no result wrong.

**A fix was built, and is not merged.** A batch of submissions has its origin in its id, and that node's signature. Every stored batch counts against its origin's 4 GiB, across restarts.
A node admits nothing beyond three quarters of its own quota, and republishes a resend whose first origin is past that mark. With it, and with `MutatedMessages` unpaced and its quota scaled down, 2,200 seeds passed.
It changes the encoding of batches, and has had no independent test.

It stores a submission twice if two nodes publish it at once. Three simulated bulk overloads counted 0.3 to 0.9% fewer bids, and two had their result 1.2 s later. Blocks still stay in memory.

| Design that failed on paper | Flaw |
|---|---|
| Lower quotas for senders | The attackers multiply them by 180, and use up those of honest relays. |
| Refuse only forged submissions | Authentic ones can be recombined without end. |
| A signature outside the id | One attacker gets the batch certified at one node. Another, whose quota is spent, signs the copies for the rest. |

**Expected failure:** `known_issue_six_peers_exceed_their_quotas` in `tally-replica`.
