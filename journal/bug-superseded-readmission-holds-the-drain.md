# A readmitted copy of an ordered submission held the drain for 20 s

**How it showed.** In Marketplace with five paused and two slowed nodes, every bid was decided 8 s after the close. The set closed at 25.8 s: it had 13 seals, and the other three nodes waited for `max_drain`.
Until [the fetch window](bug-latency-rise-shrinks-the-window.md) was fixed, the slow replication had hidden that wait.

**Cause,** from the nodes' traces. Two batches were never ordered. Each was a submission that a lagging node had admitted again, since it still lacked the origin's batch. Peers that had that batch did not take the copy as timely, so probably only the three lagging nodes stored it.
A node awaits a stored, timely batch until it has seven acknowledgements.

| Option | Verdict |
|---|---|
| Expect no acknowledgement from a peer whose seal is in the log | Rejected. A sealed peer still stores a readmission with a valid certificate, so that could end a wait that saves a bid. |
| Do not await a readmitted batch once an ordered one has its submission | Built. It extends the rule for missing batches, and can lose nothing. |

**What remains.** The wait is as before if the origin omitted some of the submission's bids, since the ids then differ.

**Test.** `stored_readmission_is_awaited_only_until_another_batch_has_got_its_submission_ordered`.

**On separate machines,** two later runs closed their sets after 3.9 and 3.2 s. Whether either had such a readmission was not checked.
