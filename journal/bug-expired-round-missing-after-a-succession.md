# Expired rounds counted as missing after most firms had left

A model found it by testing node processes, in 2 of 2 runs.

**Symptom.** After a succession that kept fewer than 7 firms, every new node reported each expired round as missing. `tally status --strict`, for which the leaving firms wait, never passed.

**Cause.** A node took a round as expired only from 7 peers, and that many no longer existed.

**Fix.** If all peers have reported and none has the archive, the word of all remaining firms of that round suffices. A sole remaining firm can thus hide a loss from the alert, but cannot cause one.

**Test:** `expired_round_is_not_missing_for_a_successor_with_one_remaining_firm`, on node processes.
