# One address used a whole core through ended rounds

**Found by** a model that tested the API's limits.

**Symptom.** One connection asked for a roster entry of three ended rounds in turn. The node used 0.99 cores, against a documented
tenth, and throttled nothing.

**Cause.** The cache holds two ended rounds. A miss read the round and built the roster's tree, and charged nobody. Nor did the other
caches, or most reads from disk.

**Fix.** The cache charges the duration of a load to the address that caused it, and `read_disk` charges a handler's reads by their
processor time. The same run now uses 0.14 cores.

**Failed attempt.** The first fix charged only the handler, and a response's body is read after that has returned. A model that tested it used 1.2 cores
with one-byte ranges of an archive. Polling a body now has the same account.

**Rejected.** Charging loads to the address's ordinary share would pause all its sockets. One look at last month's round could then
make the bids of a whole brokerage late. So loads have a share of their own, which delays only further loads. The first load of each
value, and all loads of the current round, are free: their number is bounded, and somebody has to be first.

**Cost.** A client that alternates between more ended rounds than the caches hold waits ten times as long as its loads take.
An archive's download now pays for its reads, so one address gets it more slowly; that was not measured.

**Tests:** `repeated_loads_of_one_address_take_a_tenth_of_the_time` and `address_pays_for_all_work_of_its_connection_and_streams` in `tally-node`.
