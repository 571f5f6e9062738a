# A bid that a node had acknowledged in time was called late

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** After a crash of all nodes 0.5 s before the close, 14 to 18 such bids were `late`.

**Cause.** The nodes had written nothing yet, and the client took only a `storage` report as a sign of admission.

**Fix.** An acknowledgement before the deadline that no answer follows makes the reason `not_recorded_before_close`.

**Cost.** That reason rests on the client's estimate of the deadline. Neither reason lets a bid count.

**Test.** `upload_that_was_acknowledged_before_the_deadline_is_not_reported_as_late`.

**Second fix.** The original script still showed one such bid in about half of its runs, on `41c5dbf` too. The client had repeated the upload at the same node after its restart, and took the answer `closing` for the answer to the first upload.
Only the answer to an upload that was acknowledged in time now withdraws the acknowledgement. The test is `declined_repeat_of_an_acknowledged_upload_does_not_make_it_late`.
