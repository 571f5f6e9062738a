# Four steps an element, with a shared search

## Problem

Four steps an element instead of three make a bid 2,944 bytes instead of 3,648, and a fifth cheaper to verify.
[The earlier decision](steps-per-element.md) allowed that only up to 6,000 carriers, because the worst lane of 40,000
would take one node about 6,500 s to decode. For the same reason bids grew to 4,992 bytes above 70,000 carriers.

## Options

| Method | Worst lane of 40,000 bids | Why |
|---|---|---|
| Baby steps and giant steps, on every node | About 6,500 s, extrapolated | The table is bounded by memory, so time grows with the candidates `V`, and not with their root. |
| The same, divided among 14 nodes of 2 vCPUs | About 230 s, counted, for each such lane | It also needs assignments, and reassignment when a node withholds. |
| **A collision search that all nodes share** | 20 such lanes take 420 to 630 s of CPU together | `L` elements take a few times `√(L·V)` steps, since tame walks serve them all. |
| Five steps an element | 30,000 s, counted | 13% fewer bytes, and never within the bound. |

## Design

Each node first searches 2^35 candidates of every element by itself, which is about 950 bids. What is left is *hard*.

- **Nothing is assigned.** Walks start at random, and nodes broadcast their ends. A silent node only fails to help, and
  one node alone finds everything. So there is no timeout, and a corrupt total never becomes a verdict.
- **Nothing is trusted.** A solution counts once its multiple of `G` equals the element. Each peer has its own quota of trails.
- **The audit does not search.** It checks the published counts, with the bounds that make them unique.
- **Levels.** An element's bid count `c` is unknown, and `V = c^4 / 24`. Walks are sized for the roster divided by a
  power of two, smallest first. A level is left after twice the pairs of steps that one collision needs.
- **Walks diffuse in the space of digit vectors.** Jumps come with their negatives, so a walk does not drift. Over a trail
  a digit moves by about `c / 32`, and tame starts exceed the simplex by 1.5 times that, so a corner is still surrounded.
  With a trail of `n` steps, a jump's radius is then `(c / 32)·√(3 / n)`. Longer trails mean smaller jumps, which end in
  short cycles, and later detection. So `n` is at most `1.5·(c / 32)^(4/3)` and at most `√V / 4096`.
- **Roster limits** are where the offsets still fit in 64 bits: 60,000 carriers for four steps, and 500,000 for three,
  which is the default policy's largest roster. The step at 70,000 is gone.

## Measurements

`cargo run --release --example decode_round`, for 800,000 bids of 40,000 carriers. Each row is one run on a Zen 4
machine at a load of over 100, so figures are CPU time, which includes building the input: 6 s for ordinary prices.

| Steps | Placement | Hard elements | CPU time |
|---|---|---|---|
| 3 | Ordinary, price deviation 8 steps | 0 | 6.2 s |
| 4 | The same | 82 | 11.5 s |
| 4 | Ordinary, price deviation 2 steps | 105 | 64 s |
| 4 | 2,000 lanes of 400 bids at one step | 0 | 3.8 s, on every node |
| 4 | 400 lanes of 2,000 bids on one element | 400 | 17 s |
| 4 | 80 lanes of 10,000 | 80 | 70 s |
| 4 | 20 lanes of 40,000 | 20 | 421 s |
| 4 | The same, all at the element's top step | 20 | 633 s |

On a committee of which 14 nodes with 2 vCPUs were left, the 20 lanes of 40,000 bids took **19.6 s** from the last decrypted
total to the last decoded one, in one run. The bound is 30 s. The search is random, so runs vary, and the corner placement
took 1.5 times as long above. The time grows with the roster to the power 1.5, so at 60,000 carriers it would be about 36 s.

## Decision

Four steps are the default up to 60,000 carriers. With the 40,000 carriers' ordinary prices, the result of the rising load
came 7.0 s after the close on 2 vCPUs, search included. An exchange that fears collusion on a larger roster can set three.

## Wrong guess

The earlier decision treated decoding as work that every node and auditor must repeat, and so let the slowest processor set
the limit. A solution can be checked with one multiplication, so only the committee as a whole has to be fast enough.
