# Awards were confirmed after a failed sync

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** After one failed `fdatasync`, a repeated post succeeded without a write. After a restart the node had no valid notice, and reported nothing.

**Cause.** Linux marks the pages of a failed sync clean, and the node found the notices in the page cache. It also took any section with a non-zero signature for a whole notice, which a power loss can tear.

**Fix.** Before it publishes, the node verifies and rewrites every notice that it has not written since its last sync. Stopping the node would not have been enough, because of the torn notices.

**Tests.** `torn_notice_is_not_published` and `notices_that_were_not_published_are_written_again`. The failed sync itself was checked only with an injected error on a running node.
