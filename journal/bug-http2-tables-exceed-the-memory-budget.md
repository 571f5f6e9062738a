# HTTP/2 tables, header fields and Merkle paths exceeded the memory budget

A model found these on four node processes, while it tried to break the [previous fix](bug-repeated-queries-exceed-the-memory-budget.md). One address without a key sufficed.

| Traffic | Cause | Growth of a node before | Fix |
|---|---|---|---|
| 200 idle connections, after one body in frames of 1 byte each | The `h2` library queues frames and streams in tables that never shrink | 1,238 to 1,270 MiB, with nothing charged | The node follows the frame boundaries, and charges each connection's peak of streams and unread frames until it closes |
| Status polls with 400 short header fields | A map's entries were charged by their length | 670 MiB, with 254 charged | Its capacity is charged |
| Queries for accepted ids, all answered at the close | An awaited answer was charged without its Merkle path | 451 to 528 MiB | It is charged with one path |
| Uploads that stall after a submission of `preceding_sizes` | Its answers waited uncharged | 823 to 835 MiB, with 219 charged | They are charged like any others |

**Rejected.** `hyper` does not pass on the library's limit for small frames, and that would not cover streams. Charging by bytes read would need a factor of 24, which ordinary uploads cannot afford.

**Cost.** Each awaited answer takes about 470 bytes more of the budget, so by calculation about 14,000 submissions of 20 bids can wait at a node, not 20,000. A connection's first 48 KiB of tables stay outside it.
Frames of a body that no handler read count until the connection has no stream, or for the client timeout, and a duplicate's second path is charged only with its response.

**Tests.** `pending_requests_take_no_more_memory_than_they_are_charged` has a case for each, and `frames_are_counted_wherever_the_reads_end` tests the parser.
