# A rise in latency stopped replication around the close

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** With 200 ms more on every link, no receipt came for the last 10 s. Five nodes that died 1 s after the close took 33 to 108 of 1,200 timely bids along.

**Cause.** Pacing stops batches while all heartbeats are 150 ms later than the best ever seen. It took a lasting rise for a queue.

**Fix.** A queue drains once batches stop, or grows. A delay that stays within 50 ms for a period becomes the new baseline. The simulator has the fault `AddedLatency`.

**Cost.** After a rise, replication still stops once for a round trip and 150 ms. A queue that uploads keep exactly constant counts as latency.

**Test.** `rise_in_latency_does_not_leave_batches_at_nodes_that_stop_after_the_close` in the simulator, and the tests of `queue_detector`.
