# After a split on slow links, the set did not close

A model found it in the simulator. It was not run on node processes. The simulated link has no back pressure on control messages, so it may overstate the bug.

**How it showed.** One of seven nodes is down, and a 3/3 split of the others ends 7 s after the close. With links of 60 kB/s, P5 failed. With 200 kB/s, the round had its result.

**Cause.** `Relay::relay_acknowledgements` treated a peer that gained no batch in 1 s as lacking certificates. Control messages to one node reached 70 to 106 kB/s,
so its batches starved, which caused more relays.

**Fix.** A peer gets a relay in its 1st, 2nd, 4th, 8th and then every 16th second without progress.
With only that, one of eight seeds lost 31 bids, against P7. The links were busy with certified batches, which go first and did not count as progress, so the drain timed out
ahead of a timely batch. Now the sync of any certified or ordered batch restarts the drain's 10 quiet periods. Its limit of 30 is unchanged.
After other changes had shifted the seeds, 3 of 16 still failed: repeated acknowledgements alone took 40 kB/s. After the expiry, their interval now grows with the backlog, from 0.5 to 4 s.

The count is never reset, since a peer on a slow link alternates between progress and none.

**Cost.** In such a backlog, a lost acknowledgement is repeated up to 3.5 s later. A peer that loses relays gets another after up to 16 s, unless nothing at all is being ordered.

**Test.** `set_closes_after_a_split_on_slow_links` in `tally-sim`.
