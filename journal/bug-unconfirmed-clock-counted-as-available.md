# Two fast clocks made eight nodes decline every bid, without a hold

A model found it on 21 node processes, in 2 of 2 runs. It was a regression of the [ceiling](bug-slow-clock-admits-late-bids.md).

**How it showed.** 13 nodes were down, and 2 of the other 8 were 60 s fast. All 200 bids of the last 15 s were lost, and the result was published.

**Cause.** A node admits bids only while its ceiling, the seventh lowest reading, has not passed the close. Of eight readings, that was a fast clock's, and it replaced
the correct ceiling that the node had. The nodes that answered "retry" reported no outage.

**Fix.** The ceiling rises only to a time that seven readings have reached. Time without a usable ceiling, as after a start among such clocks, is downtime.

**Tests.** `only_seven_fast_clocks_raise_the_ceiling`, `node_that_declines_bids_for_an_unconfirmed_clock_has_an_outage`.
