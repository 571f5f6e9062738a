# The pipelined upload lost bids behind a proxy

A model found it while testing the carrier's command against node processes, on `08fd9ab`.

**How it showed.** Behind the supplied nginx configuration, 639 of 1,500 bids were late that needed 0.4 s and had 2.9 s. Behind a proxy that buffers requests, 187 bids of an upload that the close cut off counted, against 376.

**Cause.** Everything left in the last 3 s went in one request. nginx passes 64 KiB of an HTTP/2 stream in a round trip, and a buffering proxy passes nothing before the end.

**Fix.** The submissions are dealt to as many requests as pass 64 KiB windows in half of the time left, up to 32. So no proxy needs a setting. And the client keeps its window if acknowledgements show that it fills the uplink: a heartbeat came quickly, acknowledgements wait for the window's own queue, and the window's mean has not shrunk.
Removing the pipeline was rejected. Before the first acknowledgements, a slow uplink and a slow node look alike, and only an ordered request suits both.

**Cost.** An upload that cannot fit, and starts too late to measure its uplink, still loses its pipelined part behind a buffering proxy. Without a proxy, another model measured that 12 to 40% fewer bids of such an upload count than with one request, since each request has an unfinished submission at the close.

**Test.** `flow_control_of_a_proxy_makes_no_timely_bid_late` and `bids_that_have_passed_a_buffering_proxy_before_the_close_count` in the client's model.
