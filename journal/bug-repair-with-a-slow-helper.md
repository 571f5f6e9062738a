# The repair of key shares never ended if a needed helper was slow

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** With exactly 14 holders, one of them 2.4 s away, a node had no share after 90 s and 45 attempts.

**Cause.** An attempt's timeout followed the 13th fastest peer and never grew, and a late contribution is for an old transport key.

**Fix.** The timeout doubles, up to 32 s, for as long as an attempt needs a helper that has timed out.

**Cost.** Such an attempt takes longer to fail.

**Test.** `repair_ends_although_a_needed_helper_is_slow` in the simulator.
