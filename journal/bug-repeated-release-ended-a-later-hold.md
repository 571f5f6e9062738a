# A repeated `release` ended the hold of a later outage

**Found** by a model, by reading, and reproduced on four node processes. `release --round 1` exited with 3, and an extension overtook it. After a second outage, the documented repeat proposed to release the new hold,
which nobody had decided.

**Cause.** A release names a close, but the command took the current one. So its repeat was another proposal.

**Fix.** With `--round`, the command first reads the round's proposals from a weak quorum. If they have a release of an earlier close and none of the present one, it exits with 1. Without `--round` it releases the present hold.

**Not taken.** Refusing `--round` in every extended round would break programs that release a first hold after an ordinary extension.

**Limit.** A first command whose proposal never reached the log has left no trace, so the next one counts as the first. The nodes see the same requests in both cases, so only a new option that names the close could tell them apart. That was not added: `known_issue_repeat_of_a_release_that_no_node_received_ends_a_later_hold`.

**Test.** `repeated_release_does_not_end_the_hold_of_a_later_close`.
