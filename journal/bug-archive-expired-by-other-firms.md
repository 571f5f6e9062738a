# Other firms' shorter retention made a node abandon an archive

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** The only holder was paused for 4 s while a node restored its disk. The node never asked again, although the round was within its own period.

**Cause.** A weak quorum's `expired` was final.

**Fix.** A node keeps asking until its own period is over, and until then any offer wins.
A second model showed that `/ready` still passed meanwhile, so that the next replacement lost the round. Within its own period, the archive is now missing while a peer is silent or offers it.

**Test.** `archive_within_the_own_period_is_restored_after_peers_have_called_it_expired`.
