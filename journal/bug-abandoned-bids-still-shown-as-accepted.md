# An abandoned round's bids still showed as accepted

The [first fix](bug-abandoned-round-is-not-reported.md) left three cases. The model that wrote it listed the first two, and a model that tested node processes found the third, in 3 of 3 runs.

| Case | Cause | Fix |
|---|---|---|
| `carrier status --offline`, or without nodes, after the device had seen the abandonment | Only a certified ending was saved, and an abandoned round has none. | The device also saves a weak quorum's report of any cancellation. Only a certified ending overrules it. |
| Fewer than 8 firms stay | The firms that left are a quorum, and may have ended the round. No node can tell, and operators had no way to say what the exchange knows. | The setting `unfinished_round` says it, on a quorum of the successor. A checkpoint that is found later still overrules it. |
| The round had a result, and fewer than 7 nodes answer: exit code 0 and `is_cancelled: false` | A certified result was taken as proof that the round was not cancelled. | It is, only if a weak quorum lists the round as completed, or no node that answers has left the round without listing it so. Otherwise the exit code is 3. |

The first version counted `abandoned_round` on new firms instead. A tester's script set that on every node for a round that had ended, as operators who share a configuration would. So the statement has its own setting.
The runbook first allowed removing that setting at once. A model did, in 3 of 4 runs before enough nodes' next pass had confirmed the round. The runbook now names what to wait for; the setting is still not stored.

**Limits.** A device that has not reached a node since the abandonment cannot know of it, as with any cancellation. If 14 operators set `unfinished_round` for a round that did end, it shows as cancelled until a node with its checkpoint joins.

**Tests,** on node processes: `device_that_has_seen_an_abandonment_shows_it_offline`, `quorum_of_operators_abandons_a_round_whose_firms_have_left`, and the end of `round_that_is_abandoned_after_its_result_keeps_both_on_replaced_disks`.
