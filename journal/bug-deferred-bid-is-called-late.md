# A bid that waited for the confirmation of its node's clock was called `late`

**Found by** the simulator: seeds 70005804 and 70008041 fail on `1a77ee8` and `41c5dbf`.

**How it showed.** A timely bid reaches a node just after its start, and waits for peers to confirm the clock. The node then crashes again, or its clock steps past
the close. The bid is lost outside the proviso of P7, but its refusal said `late` instead of `not_recorded_before_close`.

**Cause.** `StartupQueue` noted the ids of such a submission only when it answered with an error. After a step the node also answered `closing`, so the client did not ask it for the reason.

**Fix.** The node authenticates the submission and notes its ids before the wait. If its own clock then steps past the deadline, it answers `recovering`. If its peers' clocks overrule it, it forgets the ids again.

**What failed.** Noting the ids without authentication also stored those of other rounds and of forged submissions.
Keeping the ids in every case made seed 1192 fail: a bid that was late by the committee's time got the reason that only a timely one may get.
The second test below later showed that the length of the wait was rounded down, which made a bid of the last millisecond late.

**Cost.** A second check of the signature, in the first 2 s of a run.

**After a restart** or the end of the round, an overruled bid was still refused as `not_recorded_before_close`, as a model showed on node processes. A second record now retracts the first: `restart_keeps_the_reason_for_a_late_bid`.

**Still open.** A node that crashes before it hears its peers has the same disk whether its clock was right or slow. It gives the reason that does not blame the carrier. So does one that hears them only after the wait.

**Tests.** `bid_that_waits_for_the_confirmation_of_a_clock_is_not_called_late` and `waiting_bid_stays_late_if_the_clocks_of_peers_overrule_its_node` in the simulator. The fix was not shown on node processes.
