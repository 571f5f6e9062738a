# A load generator for 400,000 pages

## The problem

Ten times Thursday has 400,000 carriers on 30,000 lanes. Each separate client decoded and verified its own terms and its own result
overview. In a profile of 1,000 such pages, the runtime's threads took 28 CPU seconds, mostly in allocating, copying and decoding lanes.

## Options

| Option | Outcome |
|---|---|
| Pages download nothing | Rejected without a run: the median carrier receives 324 kB, and that load on the nodes is part of the round. |
| Parse once, and trust every later body | Rejected: a wrong body would pass, and the page would not ask another node. |
| **Compare each body with those already verified** | Chosen. Other bytes are verified as before. |
| Also compare before decompressing | Not built. It needs a hook in the client, and inflating was 1.4 ms a page. |

Two smaller changes went with it, and were not timed by themselves: a generator keeps outcomes only for its own rows until the result,
and reading a workload indexes only the pairs that are resent.

## One generator of 100, on a busy machine

It had 4,000 pages and 20,000 of the 8 million bids, within 30 s. It shared three cores with four nodes and other work, at load
averages of 50 to 330, so only CPU time and memory mean anything. The runs alternated.

| Whole process | CPU time, s | Peak MiB |
|---|---|---|
| 0.4.0 | 120, 95, 122 | 2,590, 2,174, 2,585 |
| Shared documents | 76, 53, 51 | 1,557, 1,580, 1,711 |

## One machine of 20, at the full rate

The question for separate machines: does a machine with 8 vCPUs keep the schedule of a 20th of the round?
It ran five generators of 100, with 20,000 pages and 400,000 bids in 170 s, against four 0.4.0 nodes with 2 vCPUs at a round trip of 55 ms.
The two builds ran once each, side by side on their own machines. The host withheld up to 0.5 vCPUs from the old build's, and 0.04 from the new one's.

| | 0.4.0 | Shared documents |
|---|---|---|
| vCPUs of the generators while the pages open; idle | 5.4; 0.8 | 1.8; 5.0 |
| Generator lag p99, worst generator | 3,297 ms | **3 ms** |
| Receipt p99 beyond the upload, worst 10 s and generator | 94 s | 1.4 s |
| Connections a page, generator 1 | 4.8 | 2.3 |
| Memory of the five | 12.5 GiB | 7.3 GiB |
| From the result until every page has it | 20 to 25 s | 8 to 21 s |

So 20 such machines can send the round, and encrypt it in a minute. The whole round did not fit on one node's disk, and [ran later](scaling-by-machines.md#tenfold) on three machines a firm.

## What remains

The last row still measures the generators. Their machine is saturated then, first by 1.4 Gbit/s of overviews, and then by the generators
that have finished and check 8 million rows each. Use more machines for that figure.

## Leaving the checks to `merge`

That row was the cause of every slow page without a fault. After the result, each generator downloaded all curves, built an outcome for every row of the workload, sorted them and wrote its exports, beside generators whose pages still waited.
With `--skip-checks` only generator 1 downloads the result, and none checks. In Marketplace the last page then had its lanes 2.2 s after the nodes, against 18 s; the client had changed in between too.

A profile of one of its 15 machines, with 10,000 pages, showed nothing else worth removing. It was 90% idle while the pages opened, with 0.8% in inflating the terms, and 78% idle in the last seconds, mostly with the kernel and the tunnel.
Encryption takes 1.0 ms a bid, before the schedule starts. So handshakes and parsing were wrong guesses, and I left them. What still spoils a run is a host that withholds half of a machine during a spike.
