# The page uploaded a running sheet twice

**Found.** A model found it while testing the page in Chromium on node processes, without a fault. On 1 Mbit/s, 900 bids needed 22 s and had 36 s. After one more lane was
sent during that upload, the page uploaded 5.3 MB instead of 2.7 MB, and 404 bids were late. Recovering another device's bid did the same.

**Cause.** Each new transfer took every item without a verdict, and the earlier transfer kept running.

**Fix.** A transfer omits the items of those that are running. Replacing the running transfer was rejected: it would lose its requests in flight, and what it knows of
the uplink and of the nodes that have admitted its bids.

**Test.** `web/tests/pipeline.test.ts`.
