# Summaries: from the shards' closed sets to the result and the checkpoint

Shares are now [created from the totals' bases](shares-from-bases.md), which changes the costs from the last bid to the result.

**Problem.** With several shards no process has every bid, and the one with the key shares has none. Ten times Thursday has 8,000,000 bids on 30,000 lanes.
Its result is due 8 s after the close, and its conclusion 20 s after the claims. [The specification](../docs/spec/summaries.md) has the rules.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| When a shard summarizes | Once its bids have settled after the close. Its coordinator drafts shares from that, before any certificate. | After the closed set: the 2.6 s until then would be idle. |
| What identifies a coordinator's draft | A number that changes with any summary | The digest of the closed set, as with one shard. It does not bind totals, so a compromised machine could pair the true set with one bid's ciphertext, and a late job's shares would pass for the certified ones. |
| The encoding of totals | Compressed, 85 MB a shard | Affine coordinates need no square root, and are 170 MB. Two such summaries take a link of 1.45 Gbit/s 0.9 s longer, and save 8 vCPUs about as much. Hints add a quarter to the bytes, and a decompression to the shard. Both by calculation. |
| Thin and withdrawn lanes | Every lane is in a summary | A shard cannot know which lanes are thin in the sum. |
| One shard | The same set, draft and ranking code, on the totals in memory | A summary would add a compression and a decompression of every total. |
| What proves a shard's batches to a node that backfills | The summary of its claims binds them, and the shard's plan keeps that certificate | An audit needs every shard's batches on one machine. A copy in the coordinator's plan would make a shard's repair depend on its coordinator. |

The certificate is a second write of the plan. If every honest replica of a shard crashed between the certificate and that write, their archives would be whole, but no
replaced disk could take that shard from them.

## Costs

`measure_bid_summaries` and `measure_claim_summaries` use 400,000 carriers, 256 steps and three shards. These are CPU seconds on three vCPUs of a Zen 5 host with IFMA,
at load averages of 50 to 130. They varied by about 15% between runs.

| From the last bid to the result | Where | First version | Now |
|---|---|---|---|
| The shard's set | Each shard's machine | 2.5 | 0.26 |
| The summary, with the set | | 3.3 | 1.2 |
| The same after a few more bids, from the draft | | 2.7 | 0.6 |
| Adding three shards' totals | The coordinator | 2.7 | The same |
| Creating the shares | | 4.2 | The same |
| Weighting the totals for the check | | 1.6 | The same |
| Clearing the lanes (`measure_clearing`) | | All on one thread | 0.24, of which 0.01 is serial |

The first change is that the ciphertexts' multiset hash is extended during bidding, after every 32,768 bids. It costs the same there, about 1 µs a bid.
A primary also combines 17 chunks, which is 2.5 s by extrapolation from [Thursday](one-exchange-decryption.md).

**What stands in the way.** The coordinator's machine needs about 12 s of CPU time, and receives 170 MB from the other two. The reference machines ran such jobs three times
slower than this host, which gives 4.5 s on 8 vCPUs. With 1.3 s until the bids settle, 0.9 s of transfer and 1 s of messages, the estimate is 7.7 s. These would shorten it:

| Idea | CPU saved, by the table | Why not yet |
|---|---|---|
| Bind only each total's `R` in the proofs, so that no sum is compressed and decompressed again | 1.4 s | It changes the proofs in both verifiers. |
| Let all 21 nodes combine | 0.8 s | The first 14 holders are the fast nodes. |
| Keep the shares of lanes that a late bid has not changed | Up to 4 s, after a straggler only | Shares of dropped drafts would stay in memory. |

| The conclusion, with every bid declared | |
|---|---|
| A shard's summary | 213 MB, encoded and hashed in 0.1 s |
| Decoding all three | 1.3 s |
| The draw, the sums and the digests | 20 to 26 s on all threads, of which a third is the vector kernel |
| Their serial part, with one pass that appended to 30,000 growing lists | 3.7, 1.6 and 2.1 s |
| The same with lanes grouped in parallel into lists of the right size; alternating runs | 0.7, 0.6 and 0.9 s |
| The coordinator's plan | 563 MB, encoded in 0.1 to 0.8 s |

The guess was that the serial pass missed the cache. In the profile most of it was the kernel zeroing new pages.

**A slow firm lost its conclusion.** A certified round stayed open for 3 s, and these jobs take about 10. A coordinator that was cut off had to fetch the plan and audit the whole
archive. A replica now waits for that job. `slow_machine_finishes_its_plan_after_the_checkpoint` failed before, for a coordinator and for a shard.

**On real nodes.** Four nodes with three shards ran a week of 90,000 bids on 30,000 decrypted lanes. They shared three vCPUs at a load average of 90, so the times say little.
From the close to 18 s after its result, one node's four replica threads had 18,597 steps, of which one took over 32 ms and none over 64. Before the close, 13 of 49,894 took over 64 ms,
and their cause is not known. The node also reported a stall of its API then, so the host probably starved all threads. Starting and ending the search takes that thread 23 ms, now that a copy of a lane shares its plaintext. A dropped draft is wiped in a job.

**Can the checks fail?** With a certified summary that does not replace a forged draft, and with drafts that count as complete, `malicious_machines_change_no_total` fails each time.

**The plan was one record,** which a node read for each document of an ended round. It now has [two](declarations-at-tenfold.md).

**Snapshots were left alone.** A shard of Tenfold takes one for every 960,000 bids, which change nearly every lane ([execution costs](execution-costs.md#snapshots)).
