# A round can block although 14 nodes run

**Open.** A model found the first case by reading, and the simulator confirmed it. A [test](close.md) found the second.

**Too few shares, and no void.** Seven nodes miss key generation, and one of the 14 holders stops before they are repaired. The other 20 close the set. Then 13 holders cannot decrypt
or repair, a closed round cannot be cancelled, and a void needs 8 nodes that state that they have no share. The round waits until the holder returns, with or without its
shares. If its identity is lost too, there seemed to be no exit.

*Why it is not fixed.* The 13 running holders cannot help: if they could compute a 14th share, 13 nodes could decrypt. So the share must come from the log, encrypted to a key
that the absent node had published before the dealings. A node that registered its transport key and missed everything after it already opens the dealings when it returns, and the round
then finishes. The bug needs seven nodes that are down from the start of the round, which is the end of the previous one, until the keys are final.

No protocol without such a key can fix it. The running nodes have the log, 13 shares, and what the seven stored before the round. If the log and the shares gave the result, 13 nodes could decrypt.
So a secret from before the round must open part of the log. If it is never erased, it opens the bids for ever. The committee file has only such keys, so a fix needs a new kind of key and new formats.

| Option for such a node | Verdict |
|---|---|
| Deal to its identity or succession key | Rejected. The dealings are in the public archive, and those keys outlive the round, so the share could never be erased. Seven nodes that kept their shares and seven identities stolen years later would open every bid. |
| Deal to its transport key of the previous round | Rejected. A node that saw that result has erased the secret, and keeping it would keep that round's shares readable. |
| Register a key one round ahead | Not built. It keeps erasure, but needs signed records that peers relay into the next round's log, in both verifiers too. It does nothing for a committee's first round, which the expected failure runs, or for a node that is down for a week. |
| Open bidding only with 15 holders | Rejected. No round could open with exactly 14 nodes, and the bug would return with two stopped holders. |
| Void with 7 statements | Rejected. It would discard receipted bids while 14 shares may exist, and nodes cannot tell a stopped holder from a lost one. |

The result is delayed, never wrong. If the holder is gone for good, the [runbook](../docs/operators.md#too-few-key-shares) has an exit: one live holder deletes its share, and so makes the eighth statement.

**A committed batch is left only on stopped nodes.** Seven of its 14 holders lose their disks, and the other seven are down. That is beyond the bound of 6
faulty nodes. No fix is possible: the batch may have receipted bids, so the others must wait.

**Expected failure,** of the first case: `known_issue_closed_round_waits_for_one_stopped_holder` in `tally-sim`. It was once removed in favour of the runbook's test, and is restored.
`nodes_that_only_registered_transport_keys_replace_a_stopped_holder` is its control. `round_whose_holder_is_gone_is_voided_once_another_holder_deletes_its_share` tests the runbook, in the simulator and on four node processes.
