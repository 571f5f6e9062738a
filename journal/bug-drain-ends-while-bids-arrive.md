# The drain ended while admitted bids were still replicating

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** With no fault and links of 30 Mbit/s, 1,536 of one carrier's 3,000 admitted bids were lost with no hold. That broke P7. The simulator's seed 44022157 lost 16 in the same way.

**Cause.** All 20 peers requested the same batch from the origin at once, so it sent nearly every copy itself. The drain ended after 10 quiet periods unless seven origins were delivering. And a node listed its frozen batches once, so one that got its weak certificate later blocked no seal.

**Fix.** After the deadline, each node asks a holder for another of the batches that only it has, and gets the rest from its peers. Any delivery restarts the 10 quiet periods, up to 30 in all. The frozen batches are listed a second time.
A limit of 60 periods was considered. Relaying removes the factor of 20 that made the transfer long, and every period is also one for a malicious node. Bytes are no limit: one node's quota lasts for days.

**Cost.** A malicious node can delay the close, and a colluding carrier's choice among the bids that it announced, by 60 s in place of 20 s. Two tests of that bound changed with it. A backlog at fewer than seven origins that needs over 60 s is still cut off.

**Test.** `arriving_batches_prolong_the_drain_up_to_thirty_grace_periods` and `backlog_after_the_deadline_is_shuffled_and_its_origin_sends_only_what_no_other_peer_has`. The simulator limits only inbound links, so its `drain_waits_for_the_backlog_of_one_origin` passes without the fix too.

**Still open.** Up to six origins that deliver slowly cannot be told from malicious ones that do so on purpose. Without a limit, those could keep the set open for as long as their quotas last, against P5.
So any limit cuts off some honest backlog. It is 30 times the manifest's `grace`. The expected failure is `known_issue_backlog_of_one_origin_outlasts_the_drain`.
