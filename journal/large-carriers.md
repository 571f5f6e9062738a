# A broker with 20,000 bids

## Problem

In a round of 30,000 lanes and 400,000 carriers, no command took a carrier with 20 lanes over 0.4 s of CPU time. A broker's `prepare`, `recover` and `awards` took 28, 90 and 9 s,
and its page took minutes. Every figure is CPU time with 4 nodes, at a load average of 150 to 600 on 32 cores, which inflates it by up to half.

## Limits

A constant-time product takes the kernel 1.7 µs with IFMA, and 30 µs in WebAssembly. Encrypting a bid needs about 180: 87 for the ciphertext, and the rest for the proof.
Recovering one compares `r·G` for 257 steps, or 145 on average if it stops after the batch of 32 that has the match.

| 20,000 bids, in s | Before | After | Limit |
|---|---|---|---|
| `prepare`, three alternating runs | 28.6, 30.5, 26.9 | 20.3, 16.9, 20.8 | 6.1 |
| `recover` | 101, 91, 74 | 11.5, 10.2, 11.6 | 4.9 |
| `awards`, in wall time | 16, 22, 40 | 3.2, 3.3, 4.8 | |
| WebAssembly's encryption, in ms a bid, three alternating runs | 6.5, 6.4, 6.3 | 6.0, 5.9, 5.9 | 5.4 |
| The page, from the key to the awards on a new device, one run | 509 | 172 | 87 |
| Its main thread while it sends, one run | 26 | 12 | |

## Changes

| Change | Its own gain |
|---|---|
| The search for a step uses a table whose lanes hold different secrets | A product takes 2 µs instead of about 14. In WebAssembly there is none: 29 against 30 µs. |
| It stops at the match. A secret offset keeps its duration independent of the step. | 145 products instead of 257 |
| The proof's two commitments use the kernel's tables | The first and the fourth row |
| `awards` opens each notice once, on all cores | The third row |
| A page with a long standing waits for its recovery. Both had searched for every step. | Half of the searches |
| The page gets one JSON text for a list, with only the lanes that have changed | The last row, together with fewer reports of progress and vectorized hashing |

**Rejected.** The proof could carry the step under a key of the carrier's, which would end the search. Its nonces would then have to be deterministic, and no longer be hedged.

**A failure.** A comparison that folded 32 bytes with OR before `ct_eq` passed every native test, and never matched in WebAssembly with SIMD, in Node.js and in Chromium.
The browser tests found it. A reduced example worked, so the cause, probably in the compiler, is not known. The slice's own `ct_eq` works.

## What stands in the way

- `prepare` is at about three times its limit. The proof's three products with the folded key, its scalar arithmetic and its encodings still use curve25519-dalek, one at a time.
- The page's longest tasks fell only from 1.5 to 2.0 s to 1.2 to 1.4 s. They hash, sign, encode or decode the whole book of 67 MB, or read the sheet. The book would have to live in a worker, or be saved in parts.
