# Clients can delay the result

**Open.** A model found it while designing the [screening](entry-screening.md).

**Cause.** Nodes whose API is saturated before the close report an outage, and the result is held. They cannot tell an attack from a crowd of carriers whose
bids are unread, since a handshake precedes any signature. A carrier's flood of invalid bids in the last moments is also published unscreened, and all nodes must verify it.

**Fix to try.** Not holding would publish a truncated result, which is worse. Nodes could accept connections first from addresses that have shown a carrier's signature in this round,
and count only those towards an outage. A limit on each carrier's unscreened bids, of one for each lane, would bound the flood. Neither was attempted. The exchange can release a hold.

**Expected failure:** `known_issue_clients_delay_the_result_of_healthy_nodes` in `tally-sim`. It covers the hold, and its control with three carriers has none; the flood was not measured.
