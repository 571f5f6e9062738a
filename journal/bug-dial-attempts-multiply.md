# A node's connection attempts multiplied during a split

**Found by** a model testing node processes. In a 14/7 split of over two minutes, the replay ran out of its 20,000 file descriptors.

**Cause.** The replay's clients were a wrong guess. After 115 s of such a run, 15,433 of its 16,726 sockets were unread handshakes of nodes, about 40 for each link, and each node
of the small side had 1,140 sockets. A node started an attempt after each second without an event, and another for each attempt that failed. So their number grew with
every timeout. If one attempt hung and later ones were refused, the node redialled without any delay.

**Fix.** While an attempt is pending, at most one more starts each second. So a link has about 15. A reconnection can come up to 1 s later than before in that state.

In the same run with the fix, the unread handshakes stayed at about 5,890 and the replay's descriptors at 7,270 from 56 s on. After two minutes the largest node had 187 MiB, against 302 MiB.
That is one run each, and the second build had other fixes too.

**Test:** `failed_attempt_is_not_replaced_early_while_another_is_pending` in `tally-node`, which fails without the fix.
