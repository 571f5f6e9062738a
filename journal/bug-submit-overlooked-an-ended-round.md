# `submit` showed old receipts after a later round had ended

**Found.** A model found it while testing the commands on node processes. Without a sheet, `submit` showed the receipts of round 1 and exited with 0, although round 2 had opened and ended.

**Cause.** It looked for a later round only if the committee was not between rounds.

**Fix.** It compares the saved round with the latest that has opened.

**Test.** `ended_round_is_neither_replaced_by_an_earlier_archive_nor_shown_as_the_latest`.
