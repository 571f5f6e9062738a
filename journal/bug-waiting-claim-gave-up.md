# `claim --wait` gave up at the first obstacle

**Found.** A model found it while testing the commands on node processes. Another command held the lock at the moment of the
result, and the cheapest bid ended as `not_claimed`.

**Cause.** After the wait, every step ran once: the download of the result, the lock, the recovery and the upload.

**Fix.** With `--wait`, each step is repeated until the round has ended or the wait is over. Only a weak quorum or a
certificate makes an error final. `submit` takes the lock after its questions, since an unanswered one could outlast the
claim period.

**Test.** `unattended_claim_outlasts_a_false_status_a_lock_and_failing_nodes`.
