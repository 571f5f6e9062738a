# A pause or a split used up the drain

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** A pause of all nodes from 2.5 to 26 s after the close lost 1,170 to 1,390 of 5,600 admitted bids. In a round that a 5/5/5/6 split held, 10 to 20 were lost although their entry nodes returned.

**Cause.** The drain's timeouts ran on the monotonic clock. A node also stopped awaiting peers that had fallen silent a `grace` before the close, and in a held round then refused their batches.

**Fix.** The drain has a clock of its own, which stops in a pause, and while the node awaits a batch without a quorum. A node that has lacked a quorum awaits the announced batches of every peer.
The first version stopped that clock whenever there was no quorum. That added a quiet period after every split, even with nothing to wait for.

**Cost.** After a loss of the quorum at the close, a batch that was announced by a node that stays down delays the seal by 10 quiet periods. A colluding carrier's choice lasts until the drain ends.

**Test.** `pause_of_all_nodes_does_not_use_up_the_drain` and `held_round_counts_the_backlog_that_was_announced_before_a_split` in the simulator.
