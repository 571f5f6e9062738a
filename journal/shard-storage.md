# Storing, serving and restoring the ended rounds of shards

**Problem.** With several shards, a round's submissions and receipts are in slots on several machines, and only the coordinator has the identity. Archives, retention, `/ready` and
backfill assumed one directory and one key. [storage.md](../docs/spec/storage.md#12-shards) 12 has the rules.

## Options

| Question | Option | Verdict |
|---|---|---|
| A slot's checksum key | Derive it from the identity, and send it over the link | Not built. A further machine could not open its disk before it had reached its coordinator. |
| | A random key in both `owner.toml` | **Built.** Either directory gives it to an empty other one. Two directories of different origin are refused, which a derived key would allow. |
| Who restores a slot | The coordinator, through the other firms' coordinators | Not built. Every byte would cross four links, and the link would need writes. |
| | The slot, with the existing backfill on its own transport | **Built.** It differs in its list of rounds, its signer and the check of a plan. |
| The check of a peer's plan | Audit it | Not possible for one shard, since only the sum of all shards is decrypted. |
| | Believe a weak quorum's digest | Not built. It needs 7 holders, where a certificate needs one. |
| | The certificate of the shard's claims also binds its batches | **Built.** The cost is a hash. |
| How a slot learns of exports, abandonments and missed rounds | An event for each | Not built. A lost event or a new disk would need a second mechanism. |
| | The coordinator's whole state, each second and at each `/ready` | **Built.** It is about 1 kB a round and shard. |

Backfill did not become one loop without I/O, since shards needed no second copy of it. Dropping the peers of release 0.3.0, which can no longer connect, made one report of
the version probe and three queries.

## Measurements

The round had 60,000 bids on 200 lanes, and 4 nodes on 3 cores of a machine with a load of 50 to 130, with directories in memory. Its full archive has 172 MiB, and its public one 120 MiB.
"Remote" is 4 shards, two of them in a second process on loopback. The ranges are of three alternating runs.

| Remote, in order of the changes | Public archive, first request | Again | Full archive |
|---|---|---|---|
| One call for each batch, and for each shard of a run of ciphertexts | 22.3 to 23.5 s | 11.0 to 11.2 s | 20.2 to 21.3 s |
| 1 MiB of batches a call, and all machines asked at once | 7.5 to 7.6 s | 5.6 to 6.1 s | 5.3 to 5.4 s |
| The calls' connection on the network threads | 1.1 to 2.0 s | 0.7 to 0.8 s | 4.2 to 4.4 s |

The first two rows ran at a raised priority. The full archive's times include about 3 s that the command spent on the three stopped nodes.

**A wrong guess** blamed the second row's 9 ms a call on the machine's load. But the times hardly varied, and the priority changed nothing. The connection ran on peer threads,
which sleep up to 4 ms between wake-ups at each end.

| Final code | One shard | 4 shards, local | Remote |
|---|---|---|---|
| Public archive, first request | 0.5 to 0.6 s | 0.5 to 0.6 s | 1.1 to 2.0 s |
| Public archive again | 0.3 s | 0.3 to 0.4 s | 0.7 to 0.8 s |
| `node export`, with its audit | 2.1 to 4.2 s | 2.1 to 2.8 s | 2.5 to 4.5 s |
| `/ready` after the loss of the further machine's data, 100 MB | | | 0.6 to 0.8 s |
| `/ready` after the loss of the coordinator's data, with the audit | 6.2 to 8.8 s | 3.5 to 5.3 s | 5.3 to 9.9 s |

**One export of the first row failed** with exit code 3, after it had saved the archive in 22 s. Its message was not kept. The audit blocks the command's runtime, so its pool misses that the
node closes an idle admin connection after 20 s. A test reproduces that failure, and the command now pools no admin connection.

## What remains

- A slot restores no documents of an expired round, so a replaced further machine lacks that round's terms and result.
- While a firm that missed a key generation runs every shard on its coordinator, the earlier rounds on its further machines are not served.
