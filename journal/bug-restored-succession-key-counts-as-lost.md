# A succession key that is restored after the start counts as lost

**Open.** A model found it by testing node processes, in 2 of 2 runs. Two of four nodes started with a key file of mode 644. After `chmod 600`, `approve-successor` still
refused, and said that their keys were lost. A restart of those nodes ends that. It came with the check that a successor can be signed.

**Cause.** `Storage::open` computes `lacks_succession_key` once, but signing reads the file again.

**Fix to try.** While the key is missing, look for it again periodically, off the path of status requests.

**Expected failure:** `known_issue_succession_key_that_is_restored_after_the_start_counts_as_lost` in `tally-node`.
