# One address without a key made every node refuse all others

**Found by** a model that tested the API's limits.

**Symptom.** An address sent 19,000 outcome queries with `wait_ms=30000`, closed their connections, and then stalled
1,900 uploads. Every other address got `overloaded`, nothing was evicted, and bids sent 8 s before the close were late.

**Cause.** A query waited in the replica after its client had gone, and its bytes then belonged to no address. With
over 128 MiB of those, the test of the total failed before the test that evicts could apply. The same queries also took
all 20,000 places for waiting requests, which had no share per address.

**Fix.**

- The host cancels a request whose client has gone. It searches for those every 100 ms at most.
- A closed connection's bytes stay on its address's account. One address can hold 1.25 times the budget in all, so a
  quarter of the budget always remains for others.
- A request waits only if its address has fewer waiting requests than remain free. One address gets at most half, and
  nobody is limited while there is room.

**Rejected.** Evicting at the limit of the total frees nothing at once, since an evicted connection's bytes only become
those of a closed one. Ending the wait of the address with the most requests needs a search among all addresses on the
replica's thread.

**Result.** Under that traffic, four node processes answered another address's status requests and accepted all its bids.

**Cost.** The search reads up to 20,000 entries ten times a second; it was not measured. Many addresses together can
still fill a node.

**Tests** in `tally-node`: `query_stops_waiting_when_its_client_disconnects`,
`one_address_gets_only_half_of_the_waiting_requests`, `closed_connections_of_one_address_leave_room_for_others`.
`closed_queries_and_stalled_uploads_of_one_address_block_no_other` repeats the whole sequence against a node. With both of the first two fixes disabled it got a 503 in 5 runs of 5, and with either one it
passed. Two earlier versions passed without any fix: a closed query keeps only its ids, 8 KiB at most, so it takes 640 to hold half of the smallest budget.
