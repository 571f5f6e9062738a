# `claim --dry-run` sent declarations

**Found.** A model found it while testing the commands on node processes. After a `claim` that reached no node, a dry run
listed no lanes and sent all 20, and `awards` said that none were left.

**Cause.** The recovery resent what had no verdict, and such a declaration counted as made.

**Fix.** A dry run has a scope of recovery that sends no such declaration, and both commands count it as left.

**Test.** `other_devices_bids_are_neither_hidden_nor_downloaded_first_or_twice`.
