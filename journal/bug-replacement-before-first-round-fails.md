# A firm could not be replaced before the first round

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** The runbook's `--first-round 1` was refused. With 2, every node reported round 1 as missing for ever.

**Cause.** A new committee's first round had to be later than the stored one's.

**Fix.** It may be equal, while that round has neither opened nor ended. The earlier committee then leaves the chain. Its succession key is not erased, so that a start with a wrong file can be undone.

**Cost.** Until its first round has keys, a node no longer refuses another committee's file.

**Test.** `firm_is_replaced_before_the_first_round`.
