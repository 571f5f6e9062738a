# `submit` reported a cancelled round as running

**Found.** A model found it while testing the commands on node processes. After a cancellation during the upload, it printed
`is_cancelled: false`, accepted bids and the reminder to claim.

**Cause.** The query after the upload returned the status that was cached from the start, which was the word of one node.

**Fix.** `Session::refresh_status` asks a weak quorum after the upload. That is skipped if this run has sent a new bid and
every bid has a receipt, since a quorum has then just signed in this round. So an ordinary submission at the close opens no
further connection. `lanes`, `preview`, `prepare` and `import` confirm the round first, and warn if too few nodes answer.

**Test.** `one_node_does_not_pass_a_cancelled_round_off_as_the_current_one`.
