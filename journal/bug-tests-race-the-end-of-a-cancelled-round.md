# Tests created a round before the cancelled one had ended

**Found by** CI on a busy machine, where two command tests failed with "round 1 is cancelled; the next can be created when it ends".

**Cause.** `exchange cancel` returns once the cancellation is adopted, and the round ends with its checkpoint shortly afterwards. In between, `create` exits with 3.
Six tests ran it without waiting.

**Fix.** They wait for the next round, as the other tests do. No assertion changed.
