# Auditing an archive as it arrives

**Problem.** Tenfold's full archive has about 34 GB, and a machine has 24 GB free. The auditor already read an archive once, front to back, but only from a file.

## Options

| Question | Option | Outcome |
|---|---|---|
| Where the stream comes from | `curl` into `tally audit -` | Rejected. It has no token, no failover and no resumption. |
| | The client's download, with a reader in place of a file | **Built,** as `tally round audit`. `round archive` and `node export` use it too, and copy what the audit reads. |
| Who encodes a shard's batches | The coordinator, after fetching and hashing each | Removed. One download read one batch at a time, a round trip each. |
| | The shard, 64 chunks ahead | **Built.** That is 16 MB in flight, enough for 2 Gbit/s at 60 ms. |
| The public archive's index | Every batch through the coordinator | Removed. It moved 34 GB inside the firm. |
| | Each shard lists its bids' digests and offsets | **Built.** The coordinator checks the digests against the result. |
| An audit on several machines | One shard each | Not built, see below |

## Limits

At 1.45 Gbit/s, 34 GB take 190 s. The proofs take about 100 s on 8 vCPUs, so one link bounds the audit. The auditor keeps about 300 bytes for each declared bid, or 2.4 GB.

**On machines,** in one run, Tenfold's 34.6 GB passed in 314 s with 2.9 GiB of memory. That is not a figure for distant nodes. The client had chosen the most distant firm, and got 30 MB/s at 80 ms,
so the links' delay was removed after 45 s. At that rate the audit would have taken 19 minutes. The limit above had ignored what one TCP connection carries. The HTTP/2 window of 16 MiB allows
200 MB/s, so the guess is the kernel's send buffer. Ranges on several connections would lift that, but need a node that serves a range without knowing the whole length.

30 MB/s at 80 ms is 2.4 MB in flight, and Linux lets a send buffer grow to 4 MiB. The development machine has no `netem`, so that guess is untested.

| Option | Outcome |
|---|---|
| Start at the nearest of seven nodes | **Built.** At 30 ms the same window gives 80 MB/s by calculation, or 7 minutes. It does not help a client that is far from all firms. |
| Parallel ranges | A node learns an offset only by reading the chunks before it, so it would read each twice, also over the firm's links. |
| Every fourth chunk on each of four connections | Not built. It needs a new response format, and one large entry would stall the other connections beyond the node's limit of 20 s. |
| `SO_SNDBUF` | It ends autotuning for every client, and many kernels cap it at 208 KiB. |

With four firms of three processes each on one loaded host, 60,000 bids and 57,565 declarations (253 MB) took 10.1 s of CPU time, and the public archive 3.3 s. Each is one run.

**Several machines.** A full archive is confidential, and lists its batches shard by shard, so splitting it would publish no count. Each part would have to hand over its lane totals, its
bid ids and its folded bids, and a last step would merge them. With three links that saves at most 120 s, for a new format between auditors that the Python verifier would need too.

## What streaming changed in the download

A false copy now ends at its first false entry, so a malicious first node no longer costs 8 to 16 times the download. It can still send the truth slowly. A tried node continues beside it
if it is twice as fast, where it had to be four times. Nothing is tried while the audit is the bottleneck.

Two faults would have shown only at Tenfold's size. Both were found by reading, and neither has a test at that size.

- At 32 MB the client dropped the response to look up the round's size limit, and resumed by range. A node must read the whole archive to learn its length for that.
- A node drops a reader that pauses for 20 s, and the client then waited only 10 s for the same measuring. It now allows 1 s more for each 100 MB that it has.

## Cost

The coordinator no longer hashes a remote shard's batches. A compromised shard machine can so make its own firm's full archive fail the audit, and the client then takes another firm's.
