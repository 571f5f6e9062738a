# `/ready` passed when the peers' replies were lost

A model suspected it from reading, and another showed it on four node processes. No release has these queries.

**How it showed.** A slow disk delayed each node's summaries by 2.5 s. The data disks were replaced in turn, each after `/ready`. Afterwards no node had the ending of a cancelled round past retention.

**Cause.** Release 0.3.0 ignores the query for a summary, so a silent peer was taken for that release. It still counted towards the quorum that had "reported", and offered nothing.

**Fix.** A query that both releases answer, each in its own way, now tells them apart. A newer peer counts only once it has answered every query of the pass. The same mistake was in three more places:

- `/ready` did not wait for the exchange's selection of re-listed lanes.
- It did not wait for the reports on an abandoned round, or for a failed transfer of its manifest.
- One failed transfer from peers of release 0.3.0 made the documents or receipts count as lost. They now get three passes, like other offers.

**Rejected.** Waiting a minute for silent peers: every node of a rolling upgrade would wait, and a longer delay would still lose data.

**Cost.** One more query in each pass with an unawarded round. A node is not ready while a quorum's replies are late, or while it cannot read or write its own `award-selection`. The log then names that file.

**Tests.** `lost_summaries_keep_the_ending_of_an_expired_round_pending`, `lost_replies_keep_the_selection_of_an_unawarded_round_pending`, `lost_replies_keep_the_manifest_of_an_abandoned_round_pending`
and `failed_transfer_from_peers_of_the_previous_release_keeps_the_documents_pending` in `tally-node`. Only the first case was run on node processes.
