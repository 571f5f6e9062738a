# Clients can delay the result

**Open in part.** A model found it while designing the [screening](entry-screening.md). Another found the three cheap ways below by reading the limits.

**Cause.** Nodes whose API is saturated before the close report an outage, and the result is held.

**Fixed.**

| Mistake | Fix | Test |
|---|---|---|
| A refusal was an outage unless its address had half of the limit. So three addresses without a key could force a hold, while every carrier was served. | A sixteenth suffices, if that is more than one carrier needs. | `few_addresses_that_fill_the_budget_cause_no_outage_but_a_crowd_does` |
| The closed connections of two addresses could take the whole allowance, so that the node refused all others. | Its last quarter is for addresses with at most 16 MiB. | `closed_connections_of_a_few_addresses_leave_room_for_others` |
| An address's debt for loads had no cap. A load that failed after 10 minutes on a stalled disk blocked its next for 100 minutes. | The wait is at most 60 s. | `load_from_a_stalled_disk_pauses_its_address_for_a_bounded_time` |

The cost is that a fleet behind one address, which has a sixteenth of a full node and is refused, causes no hold.

**What remains.** Many addresses can still saturate 15 nodes. Carriers' bids are then unread, and a node cannot tell whose connections wait, since a handshake precedes any signature.
Counting only addresses that have signed before would ignore every carrier that first connects for the close, which is the usual case. Not holding would publish a
truncated result, which is worse. The exchange can release a hold.

A carrier's flood of invalid bids in the last moments is published unscreened, and all nodes must verify it. Each node already limits a carrier to one undecided bid per lane and 256 more.
A lower limit would decline an honest upload for all lanes.

**Expected failure:** `known_issue_clients_delay_the_result_of_healthy_nodes` in `tally-sim`. It covers the hold, and its control with three carriers has none.
