# Six malicious nodes could fill every disk

A model found it in the [review](cryptography-review.md). Only the simulator and unit tests can show it, since it needs changed nodes.

**Cause.** A batch counted against its sender, and only if it lacked 7 acknowledgements. Six of those can be malicious, and the first honest receiver's is the
seventh. So each malicious node could spend three quotas of 64 GiB at each of 15 honest nodes, and every node stored the sum. A restart renewed the quotas.

**Fix.** From format 4 on, a batch of submissions has its origin's signature, or one carrier's. Every stored batch counts against that signer, with or without a certificate, and against an origin also across restarts.
An origin has 4 GiB for submissions and 4 GiB for records. So six can add about 56 GiB with hints, and what they had in flight when they reached the limit.

Two rules keep the quota from costing a bid. A node admits nothing beyond three quarters of its own, so its clients fail over. And it publishes a resent submission
again if the origin of its copy is past that mark, since peers may refuse that copy.

**Designs that failed on paper.**

| Design | Flaw |
|---|---|
| Lower quotas for senders | The attackers multiply them by 180, and use up those of honest relays. |
| Refuse only forged submissions | Authentic ones can be recombined without end. |
| A signature outside the id, so that two entry nodes' equal batches stay one | One attacker gets the batch certified at one node. Another, whose quota is spent, signs the copies for the rest. That multiplies the bound by 15. |
| 16 KiB for the smallest batch, to bound the blocks | 29 carriers with small submissions could use up every honest node's quota. |

**A first version gave every batch an origin.** A submission that two nodes published at once was then stored twice. Three simulated bulk overloads counted 0.3 to 0.9% fewer bids.
Worse, clients try both sides of a split, so the backlog after one doubled, and `set_closes_after_a_split_on_slow_links` failed. Now a batch of one complete submission has no origin, and counts against its carrier.
No node can derive another such batch from it. A carrier that exceeds its limit loses only its own bids, and honest nodes together never exceed it.

| Seeds 0 to 8 of that test | First seal, after the split's end |
|---|---|
| No origins | 26 to 34 s |
| An origin for every batch | 65 to 82 s or more; three seeds had no result within the checker's 90 s |
| None for one submission | 29 to 37 s |

Bulk overloads of ten nodes on 200 kB/s, with 50 lanes for each of 30 carriers, ran on seeds 11 to 13. Without origins and with this rule, they counted 4,023 and 4,072 bids with no fault,
3,925 and 3,829 with a 7/3 split, and 3,876 and 3,925 with three nodes paused. Two of the nine runs with this rule sealed about 3.7 s later.

**Costs.** Every node verifies one signature for each batch. Two equal groups of several submissions are stored twice.
One node admits about a million bids in a round, and more only if all firms raise `max_origin_bytes`. A round of format 3 has no such bound on submissions, since its batches name no origin and release 0.3.0 must read them:
`known_issue_six_peers_exceed_their_quotas_in_a_version_3_round` shows that. Nodes open no such round once one of format 4 has ended.

**Tests.** `certificates_do_not_renew_an_origins_quota`, `six_peers_get_only_their_quotas_stored_whoever_relays_them`, and the five after it. The simulator's
`MutatedMessages` has [no pace](rare-seeds.md) any more, and signs three in four of its mutated batches. Its scenarios scale `max_origin_bytes` to their rounds, so that it reaches the quota.
`unsigned_mutated_batches_do_no_harm_under_the_default_limits` signs none, and keeps the default.

**Still open.** A round's blocks and ids stay in memory. The quotas bound their number, but only at tens of millions. Malicious nodes can keep the log busy with small batches, and as leaders pad
each block to 16 kB with ids that the log ignores. `known_issue_ignored_ids_of_blocks_stay_in_memory` in `tally-replica` shows the padding.
