# A stopped node signed `late` for a certified `duplicate`

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** A node stopped after the round's last accepted item. After its restart it signed `late` for a bid with a `duplicate` receipt. Replacing the other disks in turn spread that to all nodes.

**Cause.** Any list of outcomes that covered the archive's items passed as complete, so last blocks with only refusals were never fetched.

**Fix.** A node that has executed the whole log stores the number of its blocks. Any other node stores it only after it has merged the intact lists of a quorum, or the complete lists of a weak quorum, which a second model showed to be needed when retention periods differ. Until then it answers `unknown` for an item without an outcome.
Certifying the number in the checkpoint would be simpler, but changes a signed format and does nothing for stored rounds.

**Cost.** Rounds that an earlier release stored have no such number. After an upgrade a node answers `unknown` in place of `late` until a quorum of its peers has answered.

**Test.** `node_that_missed_the_last_refusal_does_not_call_it_late`.
