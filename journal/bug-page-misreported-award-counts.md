# The page showed awards too early, or not at all

**Found.** A model found it while testing the page in Chromium on node processes. A short lane had "At least 1" award before
the posting, and none after it was re-listed. An open page of 128 lanes never loaded the counts, and an open dialog did not
change.

**Cause.** The certified totals were shown as awards. Large rounds returned before the check for a posting.

**Fix.** A lane that can have an award shows "Not posted" until the exchange's statement is loaded. A page that has followed
a large round loads it while the Round view is shown. A report of awards that no node serves is tried again after 5 minutes.

**Test.** `web/tests/interruptions.test.ts`.
