# Replacing data disks in turn lost the rounds past retention

Found by two models that tested release 0.3.0 on node processes.

**Symptom.** Each firm followed the runbook and waited for `/ready`. Afterwards no node had the result of an old round without posted awards, the claims of a version 1 round, a cancellation, or an archive that nobody had exported.
A cancelled round's bids showed as accepted. Conversely, a round that retention had rightly deleted was reported missing after a restart of all nodes.

**Cause.** Backfill decided by age alone that a round had expired, kept that only in memory, and restored documents only on the way to awards. The status and the refusals of a cancelled round came from the checkpoints that the replica had at its start.
Retention also deleted the records of the ending.

**Fix.** Peers report a summary of each round, and documents are a part of their own that `/ready` waits for. An archive expires only with this node's export or a weak quorum's, and that is stored.
The API reads checkpoints from the storage. Retention first stores the ending.

One rule now decides for every part when `/ready` stops waiting. That also fixed two smaller finds: `/ready` passed before the awards were restored on a node that began in round 1,
and a lost archive made it fail whenever one peer was down.

**Cost.** A new disk gets every unexported archive, however old. An ending that an earlier release's retention has deleted on all nodes stays lost; the exports have it.

**Tests.** `old_rounds_survive_the_replacement_of_every_data_disk`, `awards_of_a_round_that_ended_after_the_last_pass_are_pending`, and those of `backfill/attempts.rs`.
