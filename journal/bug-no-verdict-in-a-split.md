# Clients waited at cut-off nodes for minutes after the result

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** With 7 nodes cut off, 64 of 250 bids had no verdict 20 s after the result, and 6 had none after 203 s.

**Cause.** A node that answered `closing` got a long poll, which reports no lag, and counted as one that would soon sign a refusal. Further nodes were asked up to 32 s apart.

**Fix.** After `closing`, the first query asks whether the node lags, and the client leaves an [isolated](bug-minority-delay-certificate.md) one. A signed refusal resets the intervals.

**Cost.** One more query for each late submission.

**Test.** `late_bids_are_refused_soon_although_seven_nodes_are_isolated` in the client's model.
