# A second tab repeats a running upload

**Open.** A model found it while testing the page on node processes. The key was unlocked in a second tab during an upload, and 274 of 900 timely bids were refused, in one run.

**Cause.** A tab that opens resumes every saved bid without a verdict. It [omits the items of running transfers](bug-page-repeated-a-running-upload.md), but knows only its own.

**Fix to try.** Hold a Web Lock during a transfer, and let another tab resume only once it is free. That wait needs a limit, since a browser can freeze the tab that holds it. It was not attempted.

**Expected failure.** `known_issue_second_tab_repeats_a_running_upload` in `web/tests/pipeline.test.ts`.
