# A bid that waited for the confirmation of its node's clock is called `late`

**Found by** the simulator: seeds 70005804 and 70008041 fail on `1a77ee8` and `09a37a7`. Real nodes were not run.

**How it shows.** A timely bid reaches a node just after its start, and waits for peers to confirm the clock. The node then crashes again, or its clock steps past
the close. The bid is lost outside the proviso of P7, but its refusal says `late` instead of `not_recorded_before_close`.

**Cause.** `StartupQueue` notes the ids of such a submission only when it answers with an error.

**Attempt.** Calling `add_declined` in `defer_request` made both seeds pass, but 3 of the 2,000 seeds of CI then failed, so it is not applied.
Two panicked in the checker, which does not know every noted id: the submission is not yet authenticated at that point, which is the probable reason.
Seed 1192 violated P7, and was not traced.

**Open,** with no expected failure yet.
