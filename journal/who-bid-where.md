# Who bid where

**Problem.** A curve lists a lane's prices without names, and the archive listed its names without prices. Neither
reveals a bid, but two weeks of both do, with honest parties and default settings. `benchmarks/linkage.py` simulates lanes
with 5 to 10 bidders. With 10% churn, anyone could name the price of a carrier that joined or left on 55% of them, and on 15%
if a fifth of the others repriced. A bidder got a named rival's price from its rank on 1.4%. The
[threat model](../docs/threat-model.md#who-bid-where) has the rates that remain.

| Option | Verdict |
|---|---|
| A pseudonym per carrier and round | A set of 20 lanes identifies its carrier in the next week. It would also hide a padded roster from operators. |
| A pseudonym per bid, with a proof of membership in the roster | It would hide bidders from operators too, but needs a new proof per bid in the closing burst, and a way to limit a carrier to one bid a lane. Not built. |
| Publish proofs, but no names | A proof's context and an id both hash the carrier's key, so 40,000 trials name it. |
| **Sorted ciphertexts for everyone, today's archive for operators and the exchange** | Chosen. The public relies on 14 signatures for validity and eligibility, and its audit says so. |

## Certifying the lists

Shares bind only a lane's total, so a mirror could split it into any summands. The result has to bind each ciphertext,
and 800,000 of them are 1.7 GB.

| Where they are hashed | Cost | Verdict |
|---|---|---|
| Only each `R` | Nearly none | A mirror can add a point to one ciphertext and subtract it from another |
| Inside the item id, which is computed anyway | None | It changes every id, and so every program that submits bids |
| From disk, after the close | 4.3 s of CPU, measured as the index below | On the way to the result |
| From disk, for the checkpoint | The same, in the claim period | The lists would be uncertified for a day, and cutting off the checkpoint would make an altered one pass |
| **In the verification job, 16 at a time** | Below | Chosen |

With 789,558 real bids on 3,000 lanes, on one core of a host at a load average of 58. The medians of three runs:

| Step | Thread | Time |
|---|---|---|
| Verify a bid without hints, for comparison | Worker | 75, 84, 86 µs |
| Hash its ciphertext | Worker | 0.49, 0.50, 0.53 µs |
| Add the digest to its lane | Replica | 0.18, 0.17, 0.21 µs |
| Hand the lists to a job, against 1.4 ms for the old digests | Replica, once | 2.0, 2.0, 1.9 ms |
| Sort and hash all lists | Worker, once | 63, 63, 65 ms |

So a bid costs 0.7 µs more, where a node of 2 vCPUs spends about 215 µs on it in all. That host was too busy to resolve 0.3% in a
replay. The sort is the first step of the draft of the shares, which normally runs during the grace period. It delays the result only
if the last bid is executed after the set is closed. In such a run, under the same load, the job took 157 and 166 ms.

A restart must not read the batches again, so the digests are stored. In the snapshot they would have tripled a file that is
rewritten every few seconds. They are appended to the outcome cache instead, 32 bytes a bid. A restored block can be verified a second
time, so the list keeps each digest's carrier and drops repeats.

## Serving them

The batches are in log order, and the public archive is by lane. A sorted copy would add 1.7 GB a round to every node's disk. Instead,
the first request makes the node read the batches once and keep 8 bytes a bid. It then reads each ciphertext at its offset. Such a read
bypasses the batch's hash, so each run of 128 has a checksum, and a mismatch starts the usual repair.

| 789,558 bids, from a tmpfs | Public | Full |
|---|---|---|
| Size | 1.66 GB | 2.38 GB |
| Index, at the first request | 4.3 s of CPU | |
| Serving one download | 7.7 s of CPU | Not measured |
| `tally audit --threads 8` | 31 s of CPU, 256 MiB | 90 s of CPU, 331 MiB |

The first version took an item's offset from its address. That held for every batch read from disk, and failed in the simulator, where
a partial submission's items still point into the original. Offsets now follow from the encoding.

From a cold disk, a download is 800,000 random reads, which is unmeasured.

## Leaks that the plan had missed

Removing names from files was not enough. A hash hides only what cannot be guessed.

- **The standing's Merkle path.** A neighbour that declared nothing has a leaf that anyone can compute. One that declared only on the
  reader's lanes can be guessed from the reader's own sums. Each leaf now has a secret salt.
- **The checkpoint's digest of the declarations.** With few declarers, it is a hash of a short list of roster positions. It is now blinded.
  The first idea for the secret was the declarations' own ciphertexts, which fails in exactly the case without declarers. It is the XOR of the
  bids' ids, which every node has and no outsider does.
- **Ranking by `R` alone.** Colluding carriers can use one `R` and get adjacent ranks. Two of three bidders at a demand of 2 would then expect 1.5
  awards instead of 1.33. The key also counts earlier uses of that `R`.
- **An error message.** Anyone can relay the exchange's openings, and a node without the notices answered with the index of a declarer.

Receipts needed no change. Their siblings hash an id, and an id hashes the proof, whose nonces are random and stay private. For the same
reason a query by id is safe without a signature. The submission endpoint checks the signature before it looks for a duplicate.

## Signed requests

The token is in the query, not a header, so a browser needs no preflight. It names the node's key, so one node cannot replay
it to another. A lifetime of minutes would lock out a carrier whose clock is in the wrong time zone, and asking a node for the time adds a round
trip and a party to trust. So clients sign for 15 hours. Only that node's operator sees the token, and has the data anyway.

`tally round archive` could have fetched the full archive whenever it finds `exchange.key`, which would have kept the exchange's scripts
working. But such a script publishes what it saves. It takes `--full`.

## The audit's time

The full audit's profile is 64% vector kernel, 6% scheduling of the multiscalar multiplication, and no other function above 3.4%. Going from 10 s to
7 s on 8 vCPUs would take a saving of 30%. [Hints](decompression-hints.md) in the archive and [short weights](short-weights.md) are the only candidates
of that order, and the reasons against them still hold. Neither was tried again. An outsider's audit is now the public one, at a third of the CPU time.
