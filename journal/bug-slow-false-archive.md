# A slow false archive delayed `round archive`

**Found.** A model found it while testing the commands on node processes. One node sent zero bytes at 20 kB/s in place of an archive of 93 kB.
The commands that had chosen it were still running after 60 s, and would have needed half an hour to reach the first size limit.

**Cause.** A copy is audited only when it is whole, and a node was left only below 64 kbit/s. [A higher limit failed](bug-endless-archive-filled-the-disk.md),
since the client's own link may be the slow part.

**Fix.** Another node is tried beside the source after 5 s, and whenever the age has doubled. A trial lasts 2 s or an eighth of the age, so a small
archive eventually fits into one on any link. A whole copy is audited at once. If it is false, the first download resumes by range, so a node cannot use
a trial to restart it. A node that is four times as fast as the source's mean took over, which [a later fix](bug-tried-node-discards-an-archive.md) changed.

**Rejected.** Auditing while the bytes arrive: a node can send a valid prefix slowly.

**Cost.** By calculation, trials take at most about a fifth of a full link. They need a second temporary file.
If no other node has the archive, the only source is still followed up to the size limit.

**Tests.** `slow_false_archive_is_overtaken` and `false_archive_of_a_tried_node_does_not_restart_the_download`.
