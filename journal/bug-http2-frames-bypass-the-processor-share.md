# One address used a whole core with frames that reach no handler

A model found it on four node processes with one network thread each. 200 connections to each node sent header blocks that repeat one HPACK index 1,000 times.
In 3 of 3 runs a node used 0.9 to 1.0 cores, no `submit` got a receipt, and the round was held. Frames of 1 byte, settings, window updates and priorities also took 0.5 cores or more.

**Cause.** An address was charged an estimate: 10 µs a read, 1 ns a byte and 50 µs a request. Such frames take 20 to 70 ns a byte, and start no request.

**Fix.** Every poll of a connection's task, and of its streams' tasks, is measured on the thread's processor clock. The address pays whatever the estimates have not covered.
The estimates stay, since they pause a connection within a poll.

**Cost.** Two system calls for each poll, except for this machine and a proxy, which have no share. Carriers behind one address now also pay for the encoding of their answers.

**Test.** `address_pays_for_all_work_of_its_connection_and_streams`.
