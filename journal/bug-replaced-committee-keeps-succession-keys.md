# A committee that was replaced before its first round kept its succession keys

A model found it by testing node processes, in 3 of 3 runs. It came with the permission to replace such a committee. By reading, a later theft of those keys could sign a second successor.

**Cause.** `continue_chain` drops a committee with an equal `first_round`, and `erase_retired_keys` erased only keys that a committee of the chain has.

**Fix.** Every key that is older than one of the chain is erased too, unless the latest committee has it. Newer keys stay, since they are for a later successor.

**Test:** `committee_that_is_replaced_before_its_first_round_loses_its_succession_key` in `tally-node`. Its successor has a renewed key, as in the runbook.
The expected failure's successor had none. No command writes that for a firm with a key, and the key then looks like one that a firm of release 0.2.0 has just made.
