# Large files of receipts and disputes could not be read back

**Found** by a model, [by calculation](bug-notice-or-status-exceeded-a-limit.md). `carrier verify` exited with 2 for a file of over 128 MiB. The receipts of 30,000 duplicates reach that,
and so does a dispute whose manifest, notice and openings are near their limits.

**Cause.** Receipts had the limit of any sheet, and a dispute that of one of its four documents.

**Fix.** The limit of receipts is 15,000 bytes for each possible lane, which holds two certificates of 64 nodes. That of a dispute, and of a proof of awards, is four documents.

**Cost.** A crafted workbook of receipts can expand to 750 MB of text before it is refused. Other sheets keep their limits.

**Tests.** `receipts_beyond_the_limits_of_other_sheets_are_read_back`, `receipts_of_over_128_mib_are_verified`, `exchange_can_neither_omit_a_notice_nor_pass_over_a_winner_unprovably`. They pad their files; no round of that size was run.
