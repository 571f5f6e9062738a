# Six rare seeds, traced

They failed in a sweep of release 0.4.0. Each was minimized and traced with the simulator of commit `9b3b9545`, whose runs equal that release's. Later code gives these seeds other schedules.

| Seed | Check | What happens | At fault |
|---|---|---|---|
| 100021939 | `admitted_bid_is_counted` | A node has run alone for 2 s since its start. Its peers return 57 ms before the close, and the bid arrives 3 ms before it. No round trip has confirmed the node's clock, and `confirmation_timeout` is over, so it declines the bid. | The node |
| 90002921 | The same | Two nodes restart 2.5 s before the close, on a link that loses 40% and delays by up to 2.5 s until 115 ms before it. They decline 9 bids for the same reason. | The node |
| 100005412 | `outage_holds_the_result` | One node commits an extension 25 ms after the other eight have crashed, and then crashes too. They return 15 s later, and commit it 11 s before the new close. For them the downtime came before the extension, so it does not count. The check dates the extension by the first commit. | The check and the rule differ |
| 100033051 | The same | Two nodes are down for 16 s, and return 11 s before the close. Five others then stop. The outages do not overlap, so the two lower their downtime, and four of nine nodes can take bids. The check has no such rule. | The check |
| 100031119, 100011710 | Failover | A bid is sent 5 ms, or 296 ms, before the first close. A quorum is then lost, and the extension is adopted only after the new close has passed. The check allows the client until the new close. | The check |

The first two pass with the [fix](bug-declined-bid-needs-another-upload.md) applied to `423d174b`, whose runs are still the same. The other four are open: no check was changed, since each correction would excuse cases, and needs a second reader.

- **`check_hold`** should start at the extension's commit by a weak quorum, and count downtime before the last 10 s only while fewer than a weak quorum could take bids.
- **`check_failover`** should start at the extension for a bid sent within its 4 s before the first close, if the extension came after that close.
