# 62-bit weights on nodes

## Problem

A batch check multiplies each bid's element equation by a private weight. The 64 points `C_j` already have
128-bit coefficients `ρ_j`, so a 128-bit weight makes their scalars full size. Those terms are half of a bid's cost.
[An earlier pass](node-throughput.md) rejected shorter weights because they "weaken a soundness parameter",
without asking what that parameter protects.

## Options

The multiscalar multiplication covers 8 windows of at most 12 bits in a pass, and signed digits need two spare bits.

| Weight | Scalar of `C_j` | Passes with IFMA | Probability of accepting an invalid bid, batch of `n` |
|---|---|---|---|
| 128 bits | 253 bits | 3 | `n / 2^128` |
| 64 bits | 192 bits | 3: no gain | `n / 2^64` |
| **62 bits** | 190 bits | 2 | `n / 2^62` |
| None | 128 bits | 2 | Unsound: the errors of many bids can be made to cancel offline |

The equation also multiplies `C_j` by the challenge's power `x^d`, so the weight is `w / x^d`. One inversion serves the
batch, and `x = 0` keeps its full weight. The `C_j` are summed apart from the other terms, which stay full size.

With AVX2, the fastest samples of three runs were 197, 200 and 244 µs a bid with 128 bits, and 161, 157 and 161 with 62.
[The figures with IFMA](decompression-hints.md) are beside those of the hints.

## Decision

Nodes use 62 bits, and audits keep 128.

- The weight is drawn after the batch is fixed, and is used once. A forger cannot search offline: each attempt costs a
  submission, and succeeds at one node with probability 2^−62 for each range that bisection tests. A round of a
  million forgeries gives at most 2^−42 at one node.
- A receipt needs 14 nodes, each with its own weights. One node that is fooled signs a root that nobody else signs,
  and its shares are for another set. It counts as one faulty node.
- A valid bid is never refused, whatever the weights are.
- Nobody checks an auditor, and it has no deadline.
- Weights that are hashed instead of drawn, as in decryption shares and award proofs, can be searched offline, and stay at 128 bits.

## Counted and not built

Short weights for the digit and ephemeral equations would shorten 2 of their 6 scalars. That saves about 4 of a bid's 190
vector additions, and needs a third sum.
