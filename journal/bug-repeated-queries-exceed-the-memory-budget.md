# Repeated floods of queries took more memory than the budget

A model found it on four node processes. One address repeatedly sent 19,000 waiting queries, closed their connections and started uploads that stalled, across a close.
Every timely bid was accepted, but each node's peak resident memory rose from about 60 MiB to nearly 700 MiB, although buffered bytes are limited to 384 MiB.

An allocator that counted live bytes by size showed five causes.

| Cause | Fix |
|---|---|
| A waiting query kept its body, but was charged only for its ids. With `acknowledge`, the body's length was hidden, so that was a buffer of 64 KiB. | The body is dropped, its length is passed on, and no buffer keeps spare capacity. |
| One byte of an upload allocated 128 KiB. | A buffer has at most 8 times the bytes that have arrived. |
| At the close, the replica answered all waiting queries at once, before any response was charged. | A request is charged for its answers from its start. |
| A response was charged by its length, and could have twice that capacity. | It is copied to its length. |
| The allocator kept freed pages for minutes, and did not reuse them for buffers of another size. | While clients hold over half of the budget, and for a minute after, it returns them at once. |

| Build | Peak resident memory of the nodes |
|---|---|
| Before | 616 to 692 MiB |
| With the first fix | 555 to 731 MiB |
| With that, and a forced collection every 100 ms, which was dropped | 636 to 690 MiB |
| With the first two | 469 to 537 MiB |
| With all but the third | 321 to 365 MiB, but 587 to 627 MiB if the uploads stall after 17 kB |
| With all | 306 to 308 MiB, and 358 to 370 MiB |

**Cost.** Page faults during such a flood, which were not measured. Fewer large queries can wait at once.
[Four further causes](bug-http2-tables-exceed-the-memory-budget.md) were found afterwards.

**Tests.** `pending_requests_take_no_more_memory_than_they_are_charged` compares the heap with the charges. `allocator_is_told_when_clients_hold_half_of_the_budget`.
