# One address used a whole core with frames that reach no handler

A model found it on four node processes with one network thread each. 200 connections to each node sent header blocks that repeat one HPACK index 1,000 times.
In 3 of 3 runs a node used 0.9 to 1.0 cores, no `submit` got a receipt, and the round was held. Frames of 1 byte, settings, window updates and priorities also took 0.5 cores or more.

**Cause.** An address was charged an estimate: 10 µs a read, 1 ns a byte and 50 µs a request. Such frames take 20 to 70 ns a byte, and start no request.

**Fix.** Every poll of a connection's task, and of its streams' tasks, is measured on the thread's processor clock. The address pays a third of that, less the estimates,
and the next read or write starts the pause.

**A first version lost ordinary bids.** It charged the whole time, and every poll moved the end of the pause. A paused connection woke, was charged for that, and slept again.
Another model found that 2,400 carriers behind one address then got 1,650 of 4,000 timely bids counted. Over HTTP/1.1, an address also got 550 requests a second instead of 1,400, hence the third.

**Cost.** Two system calls for each poll, except for this machine and a proxy, which have no share. One address can still use three tenths of a core, so about four saturate a node that has one network thread.

**Tests.** `address_pays_for_all_work_of_its_connection_and_streams`, `only_a_transfer_or_a_request_starts_a_pause`.
