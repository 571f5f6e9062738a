# A second tab repeated a running upload

**Found.** A model found it while testing the page on node processes. The key was unlocked in a second tab during an upload on 1 Mbit/s. The tabs
uploaded 3.8 MB instead of 2.7 MB, and 274 of 900 timely bids were refused.

**Cause.** A tab that opens resumes every saved bid without a verdict. It [omitted the items of running transfers](bug-page-repeated-a-running-upload.md), but knew only its own.

**Fix.** A transfer holds a Web Lock whose name lists its lanes. Another tab omits those lanes, so its new bids wait for nothing. When the lock is released, it loads the saved
verdicts and sends the rest. A suspended tab keeps its locks, so the waiting tab pings it, and takes over after 2 s without an answer. In the same case,
the tabs then uploaded 2.7 MB, and all 900 bids were accepted.

A lease in `localStorage` was rejected: it outlives a closed tab, and would delay the resumption after every reload.

**Cost.** The items of a suspended tab are resumed after 2 to 4 s instead of at once.

**Tests.** The three tests of a second tab in `web/tests/pipeline.test.ts`.
