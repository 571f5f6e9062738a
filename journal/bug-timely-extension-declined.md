# An extension that was proposed in time was declined

**Found** by a model, testing the lifecycle. With 8 of 21 nodes down, the exchange proposed an extension 10 s before the close. The nodes
returned 5 s after it, declined the extension and published the result. Thirteen nodes had taken bids throughout, so there was no hold.

**Cause.** A node judged a proposal only once it was ordered, by the time of that review.

**Fix.** A node remembers the extensions and withdrawals that it stored before the close. That alone is too little: only 13 nodes can have
done so, and their seals can overtake the approvals. So for 10 s after a quorum returns:

- A node approves such a proposal by its policy. So does any node that sees 7 approvals, which include an honest node's.
- A node that stored it in time does not seal until it is decided.

Six malicious nodes cannot make a late proposal timely, and nothing is decrypted before the decision. Without an interruption, nothing changes.

**Cost.** The seal can wait 10 s longer, if a quorum has just returned and a signed amendment is undecided.

**Limit.** A restart forgets when a record was stored. If fewer than 8 nodes remember, the extension can still lose to the seals. So can one
that slow disks keep out of the log until the close, while the quorum stays.

**Tests.** `extension_that_was_proposed_before_the_close_is_adopted_when_the_quorum_returns` and its counterpart for a late proposal.
`extension_races_the_seals` required that a timely extension sometimes loses. It now requires that it never does in a split, and keeps its former
assertions with a further fault: a node that misses the proposal, and a restart. Slow disks were tried for that, and voided no seal.
