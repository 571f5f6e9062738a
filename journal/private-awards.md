# Private awards

## Problem

A version 1 [claim](award-claim-proof.md) said in public "my bid is at most the clearing price". Beside the curve,
that is the exact price at a demand of 1. At a demand of 2, each winner subtracts its own price and reads the other's.
The generator's demands were at least 7, which hid this from every test. The client's remedy was to skip such a lane,
so that nobody hauled it. A claim also needed the saved `r`, so a carrier that restored only its key lost its awards.

[The specification](../docs/spec/awards.md) has the design, and [the review](award-proof-review.md) its findings.

## The declaration

| Option | Bytes at `k = 3` | Outcome |
|---|---|---|
| A Pedersen commitment, with its opening encrypted to the exchange | | Not built. Nodes cannot check the opening, so garbage needs a decryption proof, and that needs a proof of knowledge against copied keys. |
| **ElGamal to the exchange, with the bid's own `r`** | 448 | The answer is one more element of the bid, so the existing one-of-many proof covers it. Every accepted declaration decrypts, and the ciphertexts add. |
| The same, repeating the bid as a claim did | 4,096 | Not built: 3.3 GB more through the log. Nodes read the bid from their own store instead. |

Reusing `r` is safe only because the manifest fixes the exchange's keys before the bid keys exist. It also makes
the notice's key `r·Z`, so the carrier stores nothing new. `r` is derived from the carrier's key, so it stores
nothing at all: trying 257 steps against the recorded `R` recovers a bid. The price is that a stolen key opens past
bids, which is why backups have a passphrase.

Notices do not pass through the log. The round ends with the certified declarations, so an absent exchange blocks
nothing. A node accepts the exchange's public statement only when it has a notice of the right size for every declarer.

## What a loser is shown

The first version opened the sum of the answers ahead of a loser: 57 bytes, and the same proof as a lane's total.
The review found that two losers then learn the sum between their ranks, and that the last loser learns that everyone
behind it said no. The rule needs only "at least the demand".

The others were counted, not built. `m` is the lane's supply less its demand.

| Option | Bytes per notice | Outcome |
|---|---|---|
| Open the count (`67aaefd`) | 57 | Leaks, as above |
| Open the prefix that ends with the last winner | 61 | Names that winner |
| A ring proof over the `m` possible counts | 17 + 32·m | Linear, and equal prices make `m` large |
| The one-of-many proof, unchanged | 289 at `m = 4`, 769 at 256 | The prover lists all values, so a lane costs `m²` |
| One list of `m` proofs per lane, which every declarer downloads | | Quadratic in downloads, and a partial download shows who lost |
| **A proof of the bits of the excess** | 1 if `m = 0`, else 113 + 32·⌈log₂ m⌉ | Chosen |

Every declarer of a lane gets the padded size, which is the cost. With 800,000 declarations, the sealed notices
take 65 MB at demands of 1 to 10 and 134 MB at the generator's large demands, against 46 MB before. A size by rank
would save the padding of the first `demand` ranks, but "one size per lane" is easier to check.

Under `cheapest-first` both counts are packed in one plaintext, so the proof also hides two numbers below the demand and
one more below `m`. Keeping the opening for that rule would have been smaller, but with one non-declarer it shows a loser
that bidder's answer. One mechanism now serves both rules.

### What a rank reveals

The order of the draw is public, so the bare fact of losing says something. A loser with exactly `demand` declarers
ahead knows that they all won. At a demand of 1 with two equal lowest bids among `n`, that has a probability of
`2 / (n·(n − 1))`: 1 in 15 such lanes at 6 bids, and 1 in 4,950 at 100. No proof about a public order avoids it.

| Secret order | Why it is not built |
|---|---|
| The exchange publishes anonymous tickets, and each carrier checks that its own is listed | A favoured carrier does not complain when its ticket is replaced by a winning one |
| The exchange commits to slots, and a later seed picks the winning ones | It needs new randomness from a committee that has erased its shares, and makes the log wait for the exchange |
| A verifiable shuffle of each lane with `m > 0` | It works, but each loser would check a proof that is linear in the lane, on each of its lanes. This is the way to remove the leak. |

## What the public is shown

Opening a lane's total proves its shortfall, but the curve less that count is the sum of the non-declarers.

| Open a lane with supply `Y` if | Outcome |
|---|---|
| Always | If only the winners declare, it names them. With one non-declarer, it gives that answer. |
| `Y + 2` declared and 3 did not (`af6abde`) | Three non-declarers can all have said yes, and the count then shows it |
| The count turns out harmless | Withholding it is then the signal |
| **Both groups have `Y + 2` members** | Each keeps two answers of no, whatever the count. A test checks that on every lane of up to 12 bids. |

This opens few lanes, which first seemed to make the public table useless. But the curve alone bounds the count between
`Y − non-declarers` and `Y`, so at most one award per non-declarer is undisclosed, and none if all declare. A count of
0 or `Y` still shows that a whole group said no. Every verifiable shortfall does.

Two findings have no cryptographic remedy. Declaring is a signal if only winners do it, so both clients declare every
lane and say why. An exchange can tell a loser that it won. A proof for winners would let an honest one notice, but a
favoured one would not complain, and the exchange can hire anyone outside the round anyway.

## Faults that four nodes hid

- An exported receipt with 14 signatures is longer than the sheet reader's limit of 1,000 bytes, so
  `verify --receipts` worked only on small committees. Seven refusals of a full submission also exceed Excel's
  32,767 characters, so they are now spread over rows. `benchmarks/commands` checks receipts from 21 nodes.
- The archive plan's new last field was read "up to the end of the input", to keep version 1 files unchanged. Backfill
  sends a checkpoint after the plan, so it could not restore a version 1 round. The manifest's version now decides.
- Backfill audited a peer's archive, but not the declarations that its plan listed beside it.

## Time

800,000 declarations of 40,000 carriers, demands of 1 to 10, sent within one second to 21 nodes with 2 vCPUs and IFMA, at 30
to 80 ms. The exchange has 8 vCPUs. Each column is one round, with its own seed and all other changes of its day, so only
the exchange's rows show this work's gain.

| | Before `7150bcd` | At `f6de294` |
|---|---|---|
| Last receipt | 49 s | 40 s |
| CPU time of a node in the claim period | 55 to 109 s | 45 to 76 s |
| Peak memory of a node, from 0.5 to 0.6 GB at the result | 1.4 to 1.5 GB | 1.1 to 1.2 GB |
| `exchange award --dry-run` | 7.1, 8.1 s | 6.5, 6.8 s |
| `exchange award`, then twice again | 49.9, 45.2, 42.8 s | 17.4, 13.1, 14.7 s |
| Its user CPU time | 62 to 68 s | 22 to 24 s |

The guess was that the exchange's two multiplications per declaration would dominate. They took about 8 s. Most of the
rest was the upload of 65 MB to each node, in requests of 512 KiB that each waited for the previous reply.

| Change | Gain |
|---|---|
| `x·R` and `z·R` from one `BaseTable` | With IFMA, 6.0 to 6.6 s of CPU time became 3.1 to 3.5 s for 91,051 declarations. With AVX2 it gains nothing, at 79 to 81 s before and 68 to 95 s after for 800,000. There it makes a dry run slower, 9 to 12 s instead of 6, since that now derives the notice keys too. |
| Four requests in flight per node, sums on all cores, and an empty first request that makes nodes build their standings meanwhile | The rest. They were not timed separately. |
| A node does not throttle new notices, and skips the signatures of those that it has | Not timed. The faster upload would otherwise exceed an address's share of the processor. |

With AVX2 and four nodes on loopback, the command took 23 to 31 s at `7150bcd`, before the sums and the standings
were moved. That was not measured again. A loss proof is made with scalar code, so a round in which most bids tie at the
clearing price will be slower than any of these.

In the second round, no two notices of a lane differed in size, and the ciphertexts did not differ by decision:

| Decision | Declarations | Set bits per encrypted answer, of 508 | Share of set bits in the notices |
|---|---|---|---|
| Above the price | 778,860 | 254.02 | 0.5000 |
| Awarded | 16,455 | 254.01 | 0.4997 |
| Outranked | 4,685 | 253.99 | 0.4999 |

That only rules out a gross mistake, such as padding outside the keystream. Secrecy rests on the proofs.
