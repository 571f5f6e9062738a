# A committee that is replaced before its first round keeps its succession keys

**Open.** A model found it by testing node processes, in 3 of 3 runs. It came with the permission to replace such a committee. By reading, a later theft of those keys could sign a second successor.

**Cause.** `continue_chain` drops a committee with an equal `first_round`, and `erase_retired_keys` erases only keys that a committee of the chain has.

**Fix to try.** When a committee is confirmed, erase every key that is older than its own. Until then, delete the older `succession-K` files by hand.

**Expected failure:** `known_issue_committee_that_is_replaced_before_its_first_round_keeps_its_key` in `tally-node`.
