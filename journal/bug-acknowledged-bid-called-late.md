# A bid that a node had acknowledged in time was called late

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** After a crash of all nodes 0.5 s before the close, 14 to 18 such bids were `late`.

**Cause.** The nodes had written nothing yet, and the client took only a `storage` report as a sign of admission.

**Fix.** An acknowledgement before the deadline that no answer follows makes the reason `not_recorded_before_close`.

**Cost.** That reason rests on the client's estimate of the deadline. Neither reason lets a bid count.

**Test.** `upload_that_was_acknowledged_before_the_deadline_is_not_reported_as_late`.
