# A round with millions of declarations could not be restored

Found by three models that read release 0.3.0. Nobody ran such a round.

**Cause.** Backfill refused a plan above 256 MiB, and the plan holds every declaration.

**Fix.** At that size the node verifies the result in the plan's first part, and allows 128 more bytes for each certified bid. A higher fixed limit would let one peer take gigabytes of memory.

**Test.** `plan_limit_grows_only_with_the_certified_bids` checks the limit. No plan of that size was transferred.
