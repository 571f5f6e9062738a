# After a split on slow links, the set does not close

**Open.** A model found it in the simulator. It was not run on node processes. The simulated link has no back pressure on control messages, so it may overstate the bug.

**How it showed.** One of seven nodes is down, and a 3/3 split of the others ends 7 s after the close. With links of 60 kB/s, P5 fails. With 200 kB/s, the round has its result.

**Cause, as measured on `08fd9ab`.** `Relay::relay_acknowledgements` treats a peer that gained no batch in 1 s as lacking certificates. Control messages to one node reached 70 to 106 kB/s,
so its batches starved, which caused more relays. Relays and sweeps were not measured apart.

**Fix to try.** Back off the relays to each peer, and skip a peer that is requesting those batches. It was not attempted. The fix of repeated batch requests does not suffice.

**Expected failure:** `known_issue_set_does_not_close_after_a_split_on_slow_links` in `tally-sim`.
