# Four steps an element for large rosters

## Problem

At 40,000 bids/s with 400,000 carriers, a machine of 8 vCPUs received 1,421 Mbit/s on a link of about 1,450, and had 1.8 idle vCPUs. Above 60,000 carriers a bid had three steps an element,
because four digits no longer fit the 64 bits of [the search](shared-search.md).

| With hints | Three steps | Four steps |
|---|---|---|
| Bytes a bid | 4,416 | 3,552 |
| Bids/s on 1.45 Gbit/s | 41,000 | 51,000 |

## Options

| Option | Verdict |
|---|---|
| Plaintexts and offsets of 128 bits | Built. The digits' weights still fit 64 bits, so proofs are unchanged. |
| Every reported plaintext in 128 bits | It would add 8 MB to each node's share of Tenfold's result, with any layout. A third variant has only the values that need it. |
| Call an element hard once it can exceed 64 bits | No new format, but thousands of hard elements, from 288 bids on. |
| A search that starts from a smooth histogram | Prices cluster on round amounts, so it would fit only a generator. |

## The price is the search

`decode_round`, with 20 bids a carrier and a price deviation of 20 steps. Each row is one run on one core at a load average of over 250. Its CPU time includes building the input, which is most of the first row.

| Carriers | Steps | Hard elements | CPU time |
|---|---|---|---|
| 400,000 | 3 | 50 | 82 s |
| 400,000 | 4 | 781 | 446 s |
| 150,000 | 4 | 284 | 60 s |

So Tenfold's result would come at least 2 s later on 21 coordinators of 8 vCPUs. With four steps, four such machines a firm took 152,000 bids/s for 20 s, at 71 µs of the workers and 3,580 bytes a bid, against 82 µs and 4,450 bytes on one machine
with three. All 30,000 curves were exact, and the result took 4.3 s. That is one run of each, on different machines.

The worst case is not measured. It grows with the roster to the power 1.5, which extrapolates from 20 s at 40,000 carriers to 10 minutes at 400,000 on 14 nodes of 2 vCPUs, and more if all bids are on one step.
A peer's quota of trails is four times as large for these layouts, by the same extrapolation.

## Decision

The exchange chooses, with `--steps-per-element`, and the default is unchanged. Tenfold on three machines a firm has half of each idle, and would only get a later result.
Four steps suit a round whose rate is limited by links or workers.
