# A node on trial made `round archive` discard a true copy

A model suspected it from reading [an earlier fix](bug-slow-false-archive.md), and another showed it on four node processes behind proxies. No release had this bug.

**How it showed.** Three nodes sent an archive of 268 kB at 9 kB/s, which takes 30 s. The fourth was fast for 2 s. If it then sent false bytes at the others' rate, 6 of 8 commands had not ended after 200 s. If it stalled, 4 of 8 took 192 s.

**Cause.** A tried node that was four times as fast replaced the source, whose bytes were deleted. Speed says nothing about truth, and no true source was then four times as fast as the false one.

**Fix.** The faster node's copy continues beside the source, and the first whole copy is audited. Then 6 of 8 commands took 30 s in both cases, as expected if the others had chosen the fourth node first.
For those, a trial is now compared with the source's rate since the last trial, and not with its mean, which an early burst inflates. The stall then cost at most 44 s.

**Rejected.** Comparing the times that remain: a node does not know an archive's length before it has streamed it once.

**Cost.** A temporary file for each copy, each within the size limit. A slow source keeps its share of the link, which is under a quarter of the faster copy's.

A false source that was chosen first, and was at least a quarter as fast as the others, still cost 8 to 16 times the download. [The streaming audit](streaming-audit.md) leaves it at its first fault.

**Tests.** `faster_false_archive_of_a_tried_node_does_not_stop_the_download` and `tried_node_continues_beside_a_source_that_was_fast_only_at_first` in `tally-client`.

Another model found a further cost: after its source fails, the command downloads two copies at once, and took 1.3 to 1.5 times as long as before in 7 of 7 runs.
