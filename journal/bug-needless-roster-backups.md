# Each edit of an xlsx roster made a backup

A model found this while testing the commands. Editing a roster that only `tally` had written made a backup, and said that
other columns and formatting were not kept.

A roster is backed up if it differs from what `tally` would write for its entries, and each workbook held the time of its
creation. That time is now fixed. A roster that an earlier release wrote is backed up once more.

Test: `written_workbook_does_not_depend_on_the_time`.
