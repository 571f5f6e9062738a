# A successor lost a custom threshold

Found by a model that read release 0.3.0, and then shown by the test.

**Symptom.** The runbook's `committee assemble --previous` gave the successor the default threshold.

**Cause.** The default ignored `--previous`.

**Fix.** With as many nodes, the default is the previous threshold.

**Test.** `successor_of_the_same_size_keeps_the_threshold`.
