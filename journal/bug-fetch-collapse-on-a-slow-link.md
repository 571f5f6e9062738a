# Repeated requests filled a slow link with duplicates

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** A node that the quorum needed had 134 MB to fetch at 6.5 Mbit/s. There was no result after 1,319 s and 8 times the bytes.

**Cause.** A request timed out after a fixed 2 s while its reply was still queued, and was then repeated. Each copy lengthened the queue.

**Fix.** After that timeout other holders are asked, but the peer gets no further request until three times its measured reply time has passed. Only a reply raises that time. Backing off on timeouts instead would let a lossy link or a withholding peer outlast the drain.

**Cost.** A reply that a slow peer loses is requested from it again after up to 16 s.

**Test.** `slow_holder_is_not_asked_again_for_batches_that_are_on_their_way`.
