# A succession key that was restored after the start counted as lost

A model found it by testing node processes, in 2 of 2 runs. Two of four nodes started with a key file of mode 644. After `chmod 600`, `approve-successor` still
refused, and said that their keys were lost. It came with the check that a successor can be signed.

**Cause.** `Storage::open` computed `lacks_succession_key` once. Likewise, a node tried only once per run to sign an adopted successor.

**Fix.** A node looks for its key every 2 s, so it also notices a loss. It signs an adopted successor once the key is back.

**Test:** `succession_key_that_is_restored_after_the_start_signs_the_successor`, on node processes.
