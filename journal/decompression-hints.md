# Decompression hints, and a kernel for every processor

## Problem

Square roots were a third of the cost of verifying a bid, and every node repeated them. The kernel also needed AVX-512 IFMA:
without it a bid took over ten times as long.

## Hints

One field element, the sum of four points' roots, determines all four with 22 multiplications a point instead of 277
([bids.md 6.5](../docs/spec/bids.md#65-decompression-hints)). Each recovered root is squared and checked. A group that fails is
decoded again with square roots, and only that decoding can refuse a point. So a hint never affects a verdict, and is part of no
id, signature or archive. Wrong hints cost a node a little more than none.

| Option | Why not |
|---|---|
| Groups of 2 or 3 | More bytes, for 3 to 6 multiplications fewer a point |
| Groups of 5 or more | 5 saves 4% of a bid's bytes and needs another formula. From 6 the formulas explode. |
| Send Edwards coordinates | Twice the bytes, and their torsion can reveal the step. |
| The carrier makes the hints | 21% more on the slowest link. The entry node takes the roots anyway, when it screens. |

With IFMA, on one vCPU of a busy Zen 5 host, the fastest sample of each of three alternating runs, in µs a bid. The host's other
work was lightest in the third run, and hides small differences.

| | 3 steps an element | 4 steps |
|---|---|---|
| Version 0.1.0 | 92, 81, **73** | 80, 69, 57 |
| No hints, 128-bit weights, as in an audit | 108, 124, 76 | 90, 95, 58 |
| Only short weights | 130, 113, 72 | 96, 51, 56 |
| Only hints | 55, 85, 53 | 44, 70, 43 |
| Both, as on a node | 79, 75, 48 | 67, 57, **39** |

## Where hints go

They add 608 bytes to 2,944. The runs are those of [the closing burst](closing-burst.md).

| Where | Measured | Decision |
|---|---|---|
| In batches, 2 vCPUs at 10,000 bids/s | Workers 77% of a vCPU against 96%, and the tunnel 54% against 48% | Yes |
| The same for 30 s, in an earlier build | A median receipt of 0.8 s, against 3.8 s without hints, which overloaded the nodes | |
| In batches, 8 vCPUs at 50,000 bids/s | Workers 385% against 497%, the tunnel 160% against 139%, and 169% idle against 81% | Yes |
| To a node whose links are full | Under a bandwidth cap, p99 44 s with hints and 26 s without. With spare bandwidth, at 56,000 bids/s, the switch changed nothing: 887 against 952 ms. | The receiver declines them in its heartbeat |
| On disk | The disk is not the limit, and a backlog or a peer's catch-up is read from it. | Stored with the batch |
| On decryption shares, IFMA, 2 vCPUs | Result after 7.6 and 7.7 s, against 7.4 to 8.1 s in six runs without | No |
| On decryption shares, AVX2, 2 vCPUs | Result after 12.2 s against 14.7 s | No; see below |
| In the archive | Square roots are 27% of an audit's CPU time. Counted: hints would save about 2 s on 8 vCPUs, and add 490 MB, which is 4 s at 1 Gbit/s. | No |

**The receiver decides,** because only it knows whether its links or its workers are short. Round trips would be the wrong
signal: they also rise on a node without spare CPU, which needs the hints most.

**Shares** add 25% to 122 MB that each node sends and receives in about a second, which cancels the gain with IFMA. A result
needs only the 14 fastest nodes, so the AVX2 gain applies to a committee with more than 7 such nodes of 2 vCPUs. The prototype is
the commit "Try hints on decryption shares". It changes the signed record; a real version would append them to the batch, as for bids.

**The archive** would also need hints that are the same on every node, whatever an entry node sent.

## Other processors

The curve, decoding and multiscalar logic are written once, over a vector type and a field multiplication: 8 lanes of 52-bit
products with IFMA, 4 lanes of 32-bit products with AVX2, and one lane of 64-bit products elsewhere. curve25519-dalek could not
be the fallback, since it cannot build a point from coordinates, and so cannot use hints.

On a machine without AVX-512, the fastest sample of each of three alternating runs, in µs a bid:

| | 3 steps an element | 4 steps |
|---|---|---|
| Version 0.1.0 | 1,004, 966, 921 | 800, 744, 724 |
| AVX2 kernel | 380, 388, 388 | 300, 303, 320 |
| With hints | 244, 258, 295 | 197, 200, 244 |
| With hints and [short weights](short-weights.md) | 211, 208, 214 | **161, 157, 161** |
| The 64-bit kernel, with both | 395, 420, 663 | 318, 313, 380 |

NEON was not built: no aarch64 machine was available, and emulation cannot show whether two lanes of 32-bit products beat one of
64. **The speed on aarch64 is unmeasured.**

## Testing

- Every differential test is listed for every backend, and shows as ignored where the processor lacks it.
- Hints are compared with their definition in big integers. 10,000 degenerate groups mix repeated points, cancelling roots and
  every class of invalid encoding.
- The fuzzer mutates hints, and compares every backend with curve25519-dalek. It ran 727,000 inputs in 8 minutes and found nothing.
- Under qemu, aarch64 passes the 23 kernel tests that apply and the 92 of `tally-crypto`. CI runs the former.

## The audit

It has no hints and keeps 128-bit weights. Its other costs were cut instead, without measuring each by itself: signatures are
checked in batches, item ids are hashed 16 at a time, and bids are folded for the awards with one bid in each lane, where a
multiscalar multiplication by ones had used one lane of eight. About 80% of its profile is now the kernel.
Three audits of 800,000 bids still took 10.2, 11.2 and 10.9 s on 8 vCPUs, against a target of 7 s.
