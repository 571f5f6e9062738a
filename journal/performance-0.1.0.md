# The figures of 0.1.0

This is the performance page as it stood at `cae1524`, with its targets and misses. [The current one](../docs/performance.md) replaces it.

The figure that matters most is the bid rate that 21 nodes sustain with a p99 time to receipt under 1 s,
every node checking every proof and no on-time bid uncounted.

## Separate machines

21 virtual machines on AMD EPYC (Zen 5) hosts, with round trips of 30 to 80 ms between nodes and to clients.
**Their vCPUs are hyperthreads on shared hosts,** and their network is a tunnel that runs on the same vCPUs.
Disks write 248 MB/s.

```sh
tally testnet init committee --hosts HOST...                # then tally node on each host
tally testnet generate workload --bids 1235000 --carriers 40000 --min-lane-bids 5 \
    --shape spike --duration-ms 35000 --spike-ms 30000 --spike-fraction 0.923077
tally testnet replay workload --committee committee --generator I/N --output run --skip-archive
```

Load is open-loop from 6 or 10 generators, with a new seed for each run, 3,000 skewed lanes and 3,648-byte
bids. Latency counts from the scheduled send time, and each figure is that of the worst generator. Every run
counted every on-time bid, and compared all curves with the workload's plaintext. A cell lists every run.
The rates with a lead-in first send half the rate for 5 s. The last two runs at 38,000 bids/s are of commit
`7bd4e83`, its first of `71991ad`, and all others of `dc08946`.

| Workload | vCPUs | p99 receipt | Close to result | Target |
|---|---|---|---|---|
| **38,000 bids/s for 30 s**, with a lead-in | 8 | **824, 696, 689 ms** | 6.2 s | **Missed:** 47,000 bids/s |
| 40,000 bids/s for 30 s, with a lead-in | 8 | 1,076 ms | 6.2 s | |
| 32,000 and 34,000 bids/s for 30 s, from idle | 8 | 1,030 and 1,226 ms; about 700 after the first 4 s | 6.5 s | |
| Thursday | 2 | 9.1 s; the median is 429 ms | 16 s | **Missed:** 500 ms |
| Thursday, with the leader and 6 others paused 60 s before the close | 2 | 890 ms at the fault, and 700 ms a second later; 7.9 s in the last 10 s | 15 s | **Missed** in the last 20 s: 2 s |
| 40,000 bids/s in the last 3 s | 2 | 16 s | 23 s | Every bid counted |

Thursday is `generate --min-lane-bids 5 --lead-ms 70000`: 800,000 bids of 40,000 carriers, 70% of them in the
last 120 s and 10,000 a second at the end. No node used more than 870 MiB for it, against a target of 2 GiB.

**The ceiling is CPU.** On 8 vCPUs a bid costs 120 µs of a vCPU to verify, and 55 µs to receive, store and order,
half of it in the tunnel. A full machine would do 45,700 bids/s, and the disks 68,000. On 2 vCPUs the tunnel, the
kernel and the host take 40% of the machine at Thursday's peak, so nodes fall behind above about 6,300 bids/s.
Beyond the ceiling receipts are late, and admitted bids still count. This version was not run above 40,000 bids/s.
[The journal](node-throughput.md) has the profiles.

## One machine

```sh
cargo build --release
benchmarks/run rate:7000 thursday failover:kill   # its header lists every case
TALLY=path/to/other/tally benchmarks/run rate:1500   # another build
```

The machine has 32 otherwise idle vCPUs of AMD EPYC (Zen 5) and 128 GiB. Nodes, load generator and latency
proxies share it, and **data is on tmpfs** unless stated. Runs are of commit `7bd4e83`, with 21 nodes, 30 to 80 ms
round trips, 3,000 skewed lanes and a new seed. A constant rate lasts 10 s, or `DURATION_S`. Every run counted
every on-time bid and passed the replay's checks. A cell lists every run.

| Case | p99 receipt | Close to result | Target |
|---|---|---|---|
| `rate:1500` | 414, 418, 436 ms | 6.1, 5.9, 6.0 s | |
| The same on the [first working version](baseline.md), alternately | 3,424, 4,365, 4,041 ms | 14.7, 14.5, 15.0 s | |
| `rate:7000`, for 30 s | 856, 644, 466 ms | 10.2, 10.7, 9.8 s | |
| `rate:8000`, for 30 s | 1,714 ms | 8.5 s | |
| `backend:1000:portable` | 927 ms | 9.5 s | |
| `backend:1500:mixed`, with 10 portable nodes | 513 ms | 9.4 s | |
| `thursday`; the third run on a disk | 8.0, 7.8, 9.0 s | 15.5, 15.3, 16.0 s | **Missed:** keeps up |
| `failover:kill` | 929 ms in the worst 10 s; under 750 ms after 1 s | 7.7 s | 2 s; within 5 s |
| `failover:pause` | 1,404 ms in the worst 10 s; under 750 ms after 1 s | 8.0 s | The same |
| `spike` | 11.9, 11.2, 12.3 s | 15.4, 15.5, 17.6 s | Every bid counted |
| `close`: 5 paused, 2 slow, 2 vCPUs each | 935, 1,046, 1,006 ms | 7.7, 6.9, 6.9 s | 10 s |

Thursday falls behind 17 to 35 s before the close, and the bottleneck is CPU: 21 nodes have 152 µs for each bid
at the peak, and need about 170. A node uses at most 859 MiB. The 14 nodes of a failover have 2.3 vCPUs each
and no tunnel, and keep up to the end.

| `invalid:5000`: honest p99 with 10% invalid proofs | `screen_proofs = true` (default) | `false` |
|---|---|---|
| No invalid proofs | 568, 406, 419 ms | |
| Scattered | 682, 626, 439 ms | 437, 568, 625 ms |
| As a flood from 3 carriers | 536, 552, 411 ms | 459, 461, 722 ms |

So the honest p99 less than doubles, as targeted. Without IFMA, on a nearly saturated machine, scattered proofs
[multiplied it by 3.5](entry-screening.md) in an earlier version; that has not been run again.

`tally audit` checks Thursday's archive of 3.1 GB on 8 vCPUs in 8.7 to 14.9 s (nine runs), with at most 403 MiB.
The targets are 20 s and 1 GiB.

In `catch-up:800000`, an empty node on 2 vCPUs reached the result in 55 s (one run), with both vCPUs busy. Verifying
and decrypting alone take 27 s at [the fastest single-core speed](#cryptography). That is 2.1 times, and **narrowly
misses** the target of 2.

## Scale

```sh
benchmarks/run scale:800000:40000:3000:2 scale:8000000:400000:30000 rate:1500:4 rate:1500:51
```

Each row is one run on the same machine. CPU and memory are the highest of any node. The first table is for
2 nodes at 25,000 bids/s, with the 2 steps per element that 400,000 carriers need. Its second row was
[run in separate steps](scale.md), with the archive on a disk.

| Bids | Carriers | Lanes | CPU | Memory | Receipt p99 | Close to result | Archive | Audit on 8 vCPUs |
|---|---|---|---|---|---|---|---|---|
| 800,000 | 40,000 | 3,000 | 167 s | 916 MiB | 307 ms | 4.4 s | 4.1 GB | 16.7 s, 338 MiB |
| 8,000,000 | 400,000 | 30,000 | 1,788 s | 4,226 MiB | 338 ms | 7.8 s | 41 GB | 172 s, 1,580 MiB |
| 200,000 | 200,000 | 30,000 | 106 s | 1,550 MiB | 1,524 ms | 5.0 s | | |

Ten times the bids, carriers and lanes cost 10.7 times the CPU time and 4.6 times the memory. The last row has
25,000 one-bid submissions a second, and is a **miss**: 123 bids of the schedule's last 22 ms were refused as `late`.
The load generator ran up to 226 ms behind, which is the likely cause.

| Nodes, at 1,500 bids/s | CPU | Memory | Key generation | Receipt p99 | Close to result | Audit |
|---|---|---|---|---|---|---|
| 4 | 5.4 s | 313 MiB | 1.0 s | 370 ms | 4.4 s | 0.2 s |
| 21 | 8.1 s | 247 MiB | 1.5 s | 414 ms | 6.1 s | 0.4 s |
| 51 | 12.1 s | 276 MiB | 2.2 s | 536 ms | 15.0 s | 1.0 s |

A node's CPU time grows linearly with the committee, as the messages and share sets that it checks do. The
result of 51 nodes is late because they all decrypt on the same vCPUs.

## Cryptography

Arithmetic on public points runs on one of two backends, chosen at run time: `ifma` on processors
with AVX-512 IFMA, and `portable` (curve25519-dalek) elsewhere. Both give the same verdicts, so a
committee can mix them. `arithmetic_backend` in a node's configuration overrides the choice.

```sh
taskset -c 4 cargo bench -p tally-crypto --bench bids
taskset -c 4 cargo bench -p tally-crypto --bench threshold
TALLY_BENCH_BACKEND=portable taskset -c 4 cargo bench -p tally-crypto --bench bids   # or threshold
taskset -c 4 cargo bench -p tally-kernel    # single operations, on both backends
```

The figures are for one pinned vCPU of the same machine, with 256 price steps, 3 steps per element, 21 nodes
and threshold 14. Three runs of each backend ran at once, on different vCPUs of a shared host. A run counts with
its median. Each cell gives the median run, then the worst in parentheses.

| Operation | `ifma` | `portable` | Target |
|---|---|---|---|
| Verify a bid from bytes, in a batch of 256 | 87 µs (92) | 559 µs (568) | 90 µs |
| The same, in a batch of 20 | 113 µs (127) | 714 µs (916) | |
| The same, alone | 401 µs (605) | 1,390 µs (1,850) | |
| In a batch of 256 with 10% corrupted proofs | 91 µs (103) | 746 µs (801) | |
| The same, with 10% forged to be slow to isolate | 188 µs (249) | 1,000 µs (1,110) | |
| Add a verified bid to its lane total | 1.3 µs (1.4) | 21 µs (21) | |
| Encode a lane total | 21 µs (21) | 399 µs (465) | |
| Verify an award claim at step 128 | 91 µs (92) | 452 µs (501) | |
| Verify a dealing | 0.74 ms (1.4) | 7.1 ms (8.5) | |
| Verify and combine 14 share sets, 3,000 lanes | 3.3 s (6.1) | 36 s (39) | |
| Decode 800,000 bids on 3,000 lanes | 0.12 s (0.16) | 1.0 s (1.4) | |
| Decode the worst lane of 40,000 bids | 0.94 s (1.1) | 8.0 s (11) | 60 s |
| Create one node's shares, 3,000 lanes | 4.0 s (5.9) | the same code | |
| Encrypt and prove 20 bids | 53 ms (60) | 42 ms (48) | 50 ms |

The two rows for shares are scaled from a chunk of 128 lanes, with the slower of two sets of nodes. The host's
other work can nearly double a figure: the fastest samples verify a bid in 60 µs and encrypt 20 in 38 ms.
Encryption is nearly the same code on both backends, so three of its six runs **miss** the target.
`elastic-elgamal` verifies a choice among 256 options in 23 to 31 ms. Within each run, `ifma` verifies 7.0 to 12.8
times as fast as `portable`, and 293 to 410 times as fast as `elastic-elgamal`; one run of six **misses** 300.

The multiplier ports limit verification to 40 µs a bid. More than half of the measured time is the
multiscalar multiplication, which also sorts, transposes and carries. Each thread that verifies keeps
up to 2.2 MB of buffers.

### Builds outside the repository

Encryption and share creation handle secrets, so they always use curve25519-dalek. Its AVX-512 code
needs a compiler flag, which `.cargo/config.toml` sets. A build from a package or a git URL does not
read that file. It still has the `ifma` backend, but its fastest samples were 77 ms for 20 bids and 6.0 s for a
node's shares, in version 0.1.0 on a loaded machine. To get the full speed, set the flag; the binary still runs on any x86-64 processor:

```sh
export RUSTFLAGS='--cfg=curve25519_dalek_backend="avx512"'
```

## Commands

```sh
benchmarks/commands 20 20        # lanes, carriers
benchmarks/commands 3000 40000
```

Each `tally` command runs against 21 nodes on loopback, on the same machine, with TLS and no added latency. Six
carriers bid on every lane, and three claim. Cells give the fastest and slowest wall time of three runs, process
start included.

| Command, in s | 20 lanes, 20 carriers | 3,000 lanes, 40,000 carriers |
|---|---|---|
| `exchange roster enrol`, every carrier | 0.05 to 0.06 | 0.27 to 0.33 |
| `exchange roster enrol`, one carrier; `roster list` | 0.01 to 0.03 | 0.30 to 0.55 |
| `exchange create --dry-run` | 0.01 | 0.61 |
| `exchange create`, until the round takes bids | 0.46 to 0.76 | 1.3 to 1.6 |
| `carrier lanes`, as xlsx | 0.06 to 0.11 | 0.12 to 0.13 |
| `carrier preview`, a price on every lane | 0.05 | 0.08 to 0.09 |
| `carrier prepare`, with 0.3 and 9 s of CPU time | 0.07 to 0.11 | 0.47 to 0.57 |
| `carrier submit`, prepared bids, to the last receipt | 0.08 to 0.10 | 1.2 to 1.4 |
| `carrier submit SHEET`, to the last receipt | 0.15 to 0.17 | 1.2 to 1.6 |
| `carrier status`; `carrier verify` | 0.01 to 0.02 | 0.06 to 0.12 |
| `carrier claim --dry-run`; `carrier awards` | 0.02 to 0.07 | 0.06 to 0.34 |
| `carrier claim`, every winning lane | 0.15 to 0.17 | 0.74 to 1.3 |
| `round status`; `status`; `node check` | 0.04 to 0.05 | 0.05 to 0.06 |
| `round result`; `round awards`, as xlsx | 0.06 to 0.07 | 0.11 to 0.19 |
| `round curves`, as CSV | 0.05 to 0.06 | 0.65 to 0.89 |
| `round curves`, as xlsx | 0.06 to 0.07 | 2.1 to 2.7 |
| `audit`; `carrier verify --archive` (2.7 MB and 228 MB) | 0.12 to 0.14 | 0.93 to 1.2 |
| `audit --threads 2` | 0.08 to 0.11 | 4.5 to 5.0 |
| `round archive`; `node export` | 0.14 to 0.24 | 1.3 to 1.5 |

## Pages

```sh
cd web && npm run build
TALLY_BINARY=../target/release/tally npm run benchmark -- 20 20        # lanes, carriers
TALLY_BINARY=../target/release/tally npm run benchmark -- 3000 40000
```

Headless Chromium 156 opens the 4.2 MB [page](../docs/pages.md) from `file://`, against 21 nodes on loopback
without added latency. Five carriers bid on every lane, so each step has five samples. The machine
(32 AMD EPYC cores) also ran fault scenarios, except for the end of the larger run, and each time includes
the test driver's input, so these are upper bounds for a desktop. No phone was measured.

| Step, in ms: median (worst) | 20 lanes, 20 carriers | 3,000 lanes, 40,000 carriers |
|---|---|---|
| Open the page, to the verified lanes | 299 (325) | 295 (335) |
| Unlock the key | 199 (216) | 184 (204) |
| Download the lane sheet as xlsx | 191 (208) | 277 (296) |
| Type a price, to the rounded price | 54 (65) | 42 (50) |
| Upload a CSV sheet with every lane | 142 (161) | 163 (180) |
| Preview it | 138 (163) | 123 (152) |
| Encrypt, save and send 20 bids, to the last receipt | 431 (515) | 393 (419) |
| The same for the other 2,980 lanes, on 8 workers | | 5,164 (5,948) |
| Open the page, to the verified result | 300 (343) | 351 (403) |
| Search the result | 70 (92) | 76 (89) |
| Plot a lane | 78 (94) | 96 (109) |
| Export the results as xlsx | 128 (191) | 240 (306) |
| Export the curves as CSV | 109 (135) | 811 (978) |
| Export the curves as xlsx (768,000 rows at 3,000 lanes) | 162 (172) | 5,043 (8,109) |
| Unlock, and verify every saved receipt | 191 (226) | 507 (520) |
| Claim every lane, to the last receipt | 296 (317) | 3,115 (3,636) |

Encryption, claim proofs and exports run on workers. The longest task on the page's own thread was
656 ms, while claiming 3,000 lanes; with 20 lanes none reached 50 ms.
