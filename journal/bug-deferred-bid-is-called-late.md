# A bid that waited for the confirmation of its node's clock was called `late`

**Found by** the simulator: seeds 70005804 and 70008041 fail on `1a77ee8` and `41c5dbf`.

**How it showed.** A timely bid reaches a node just after its start, and waits for peers to confirm the clock. The node then crashes again, or its clock steps past
the close. The bid is lost outside the proviso of P7, but its refusal said `late` instead of `not_recorded_before_close`.

**Cause.** `StartupQueue` noted the ids of such a submission only when it answered with an error. After a step the node also answered `closing`, so the client did not ask it for the reason.

**Fix.** The node authenticates the submission and notes its ids before the wait. If it does not admit it afterwards, it answers `recovering`.

**What failed.** Noting the ids without authentication also stored those of other rounds and of forged submissions.

**Cost.** A second check of the signature, in the first 2 s of a run. A late bid that a slow clock takes for timely in those 2 s is refused as `not_recorded_before_close`.

**Test.** `bid_that_waits_for_the_confirmation_of_a_clock_is_not_called_late` in the simulator.
