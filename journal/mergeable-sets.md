# Mergeable lane sets, and delegated shard keys

**Problem.** A lane's digest hashed its ids in log order and its sorted ciphertext digests. With shards there is no single log, and a coordinator must do nothing per bid. The roster shows each
carrier's shard, so a count or an unblinded digest per shard would narrow down who bid. The result must still bind the public archive's ciphertexts, or a mirror could
show a carrier its ciphertext in a total that never had it.

## How the result binds the ciphertexts

Sizes are for 30,000 lanes and 8 million bids, by calculation.

| Option | Sent between coordinators | Work per bid | Verdict |
|---|---|---|---|
| Each shard sends its sorted digests | 256 MB in all, as much as the totals | A merge at the coordinator | Not built |
| Hash the shards' sorted lists, and list the public archive by shard | 1 MB a shard | As before | Not built: it publishes each shard's count on each lane |
| A lattice hash for each lane | 120 MB a shard | 4 kB of BLAKE3 output | Not built |
| A sum of curve points for each lane | 1 MB a shard | Two Elligator maps | Not built, and not measured. It would need the vector kernel to compete. |
| **One lattice hash for the whole shard,** over lane and digest | 1 MB a shard, and 4 kB | 4 kB of BLAKE3 output | **Built** |

The first guess was that each lane needs a multiset hash of its own, since each has a digest. But only a reader of the whole public archive recomputes any of them. So one sum serves all lanes, and
goes into every lane's digest. The price is in the audit's message: a replaced ciphertext can no longer be traced to its lane. A missing or added one still is, by the lane's count.

The words have 32 bits, not 16. Colluding carriers can repeat a ciphertext, and with 16 bits 65,536 copies would sum to zero.

**Cost.** `ClosedSetBuilder::build_shard_set` with a million bids on one lane, so on one thread, in a release build with AVX-512, at a load of 27 on 32 cores, three runs each:

| Round | Time a bid |
|---|---|
| One shard: sort and hash, the definition of version 3 | 0.27, 0.23, 0.23 µs |
| Several shards: the lattice hash | 0.74, 0.75, 0.92 µs |

Rounds with one shard keep the cheaper definition, which older formats need anyway. The work is done after the close, on all workers. The `blake3` crate produces several output blocks at once only
with AVX-512, so an AVX2 machine will be several times slower. That is not measured. If it delays the result, sum each block's bids when the block is verified.

## How a shard's keys are published

| Option | Verdict |
|---|---|
| With the transport key | No: a node registers that before the manifest is known, and again in each attempt |
| A record of its own, which holds for every attempt | **Built.** A node confirms its key shares only once the log has it, so it adds no phase and no timeout. |
| Keys that anyone can derive from the identity | No: a machine could compute the identity's secret from its own |
| Long-lived machine keys in the committee file | No: adding a machine would need a new file and a new page |

Each key has a proof of possession. Without one, a malicious node could copy an honest node's key from an unordered batch. A replica finds its node number by its key, so the honest one would sign as the wrong node.

A firm that is absent during key generation is listed with its identity, which only its coordinator's process has. So it runs all of that round's shards there, which keeps it in every quorum, at one machine's
capacity. To keep its machines too, it could sign the next round's delegation in advance, for any node to relay. That is not built: it needs a signature inside the record, and state that outlasts a round.
