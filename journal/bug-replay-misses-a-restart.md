# A replay reported P7 as broken, because its timeline lacked restarts

A model saw it once on 21 node processes, and another reproduced it.

**How it showed.** 14 nodes were restarted 1.16 and 0.46 s before the close, and 0.24 s after it. P7 was reported as broken for 3 bids of the last second, without a hold.
That run's record was not kept, and six repetitions passed. With starts that took 0.3 s longer, and without the schedule's later faults, `testnet replay` reported 8 such bids.
Their node had acknowledged their bytes 17 ms before it was killed.

**Cause.** `restart` kills a running node, but the timeline showed that node as running throughout. So the check took P7's proviso as met, although the entry node did not stay up, and only 7 nodes did.
A node that is killed before it has synced or sent a bid cannot save it. Each outage lasted under 1 s, so no hold was due. With starts that took 0.6 s longer or more, the result was held.

**Fix.** The timeline has a moment in which a restarted node is killed. The nodes are unchanged.

**Cost.** The check of P7 no longer covers a bid whose node is restarted around the close, as with `kill` and a later `restart`.

**Test.** `timeline_shows_the_restart_of_a_running_node` in `tally-testnet`.
