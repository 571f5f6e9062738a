# `claim --wait` noticed the end of an outage up to two minutes late

**Found** by a model, testing faults at the claim deadline on 21 node processes. All nodes were paused for 60 s with 15 s of the claim period left, and 40 carriers
started `claim --wait` meanwhile. The nodes ran the remaining 15 s, but 38 of the commands declared nothing. Refused connections did not show it.

**Cause.** After timeouts, a watch backs off to one attempt in 32 s and one quorum read in 96 s, because timeouts usually mean an overload. The command's own retries backed off to 30 s.

**Fix.** A watch that declarations wait for keeps the 2 s of an upload, and the command retries within 4 s. The long intervals stay until the close, and with a crowd until
two minutes after it, so the closing burst gets no further status requests. In one run each, all 40 declared: within 2 s when 21 nodes returned, and within 13 s when 14 did.

**Not chosen.** Nodes could grant a minimum of time after an outage. Each would add it by its own measurement, and repeated short outages could then prolong the period without limit.

**Limit.** An outage that leaves only a few seconds of the period can still cost the claims that were not started before it.

**Tests.** `claim_period_is_noticed_soon_after_an_outage`, and `undeclared_bids_add_no_requests_to_an_overload_at_the_close`.
