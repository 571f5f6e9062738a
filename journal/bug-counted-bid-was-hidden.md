# `status` and `awards` hid the bid that counts

**Found.** A model found it while testing the commands on node processes. A local bid without a verdict hid the accepted bid
of another device on its lane, and `awards` gave a false final outcome. It was also known that one node could omit such a
bid.

**Cause.** A recovery for display asked one node, and dropped a listed bid whose lane had an undecided one.

**Fix.** It fetches the verdicts if a list contests an undecided bid. The commands compare the lists of a weak quorum.

**Limit.** A page that opens before the result still asks one node, and says so. Seven requests from every page would come when
the nodes are busiest. Its button **Check for new bids** asks a weak quorum.

**Test.** `web/tests/interruptions.test.ts` and `other_devices_bids_are_neither_hidden_nor_downloaded_first_or_twice`.
