# Two confidential files were readable by every user

**Found** by a model, testing the exchange's commands. `carrier awards --export` and `audit --list-bids` wrote mode 0644.
They say who won and who bid where.

**Cause.** Both used the writer for public files. Its other callers write keys' public parts, committees, rosters, pages and public tables.

**Fix.** Both create their file with mode 0600.

**Test.** `short_lane_is_relisted_whole_with_a_proof_that_its_bidders_check`.
