# A full disk stopped the restarts for good

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** A start on a full disk exited with 2, which the supplied unit does not retry.

**Cause.** Every error of a start counted as an unusable configuration, except a busy port.

**Fix.** An I/O error exits with 1, unless its kind points to the configuration, such as a missing file or permission.

**Test.** `start_on_a_full_disk_has_an_exit_code_that_the_unit_retries`.
