# One node's endless archive filled the disk

**Found.** A model found it while testing the commands on node processes. `round archive` wrote 200 MB for an archive of 93
kB, or followed 20 kB/s without an end.

**Cause.** Nothing limited the size before the audit.

**Fix.** Above 32 MiB, the size is limited by the certified terms and result. A [slow response](bug-slow-false-archive.md) needed another fix.

**Failed attempt.** Raising that rate to 1 Mbit/s left such a node sooner. A model that tested it found that downloads over
slower links then started over repeatedly, so it was undone.

**Test.** `archive_is_limited_to_the_size_that_its_round_can_have`.
