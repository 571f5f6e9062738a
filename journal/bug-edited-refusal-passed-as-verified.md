# An edited refusal passed as verified

**Found** by a model, testing the exchange's commands. A `late` row of exported receipts was edited to another lane and to
`not_recorded_before_close`. `carrier verify --receipts` repeated both as valid.

**Cause.** A signed refusal names only the bid's id, from which the lane does not follow without the bid. The two reasons share their evidence.

**Fix.** The report has only what is signed: the signers' reason, and no `lane_id`. The row's lane is in `unverified_lane_id`, and is marked in the text.
Refusing a row with the other reason would have refused honest exports, in which a client can have chosen it. Proving the lane would take
the whole bid in each row.

**Test.** `receipts_and_refusals_are_checked_against_the_archive_and_without_the_key`.
