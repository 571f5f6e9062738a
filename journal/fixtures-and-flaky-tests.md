# Fixtures and flaky tests

## What a fixture test must assert

A node treats a vote, commit or secret that it cannot decode as lost, and recovers from its peers. That is right
for a damaged disk. It also means that "an old directory starts" proves nothing: after a format change all 21 nodes
would start, with no key shares.

| Option | Outcome |
|---|---|
| Start the old directory in a running committee | Rejected: the peers would replace whatever it failed to read. |
| Compare record counts only | Not enough: storage counts records whose payload the replica then drops. |
| Counts, and a node without peers that must reach its old height, bids and key share | Chosen |

Votes of committed heights are dropped at a start, so the test removes the last commit and asks the replica for its
recovery report. Flipping one bit in each of the 7 binary files of the node made at least one test fail each time.

## A test that failed once under load

`round_survives_restarts_and_is_served_until_retention_deletes_it` failed at a `get_result` just after a restart,
which suggested a slow start or a timeout. It was neither. The line also compared that node's result with one fetched
earlier from any node, and each node's certificate has the first quorum of signatures that it synced. With 30 tests
at once on 2 cores, the two copies differed in 5 of 40 runs. The test now compares the node with its own earlier
copy, and the other node's by lanes and statement. It passed those 40 runs.

Three test harnesses chose ports without reserving them, one of them in the ephemeral range. No failure was
traced to that; they now use the test network's [reservation](testnet.md#ports).

Tests on real processes still have real deadlines, the shortest being 5 s from a bid to the close and an 8 s claim
period. The 25 command tests passed with 12 at once on 2 cores.

## Upgrades in CI

The first fixtures had one node's directories. No test read an old carrier's or exchange's files: that took an old
binary, and was done only before a release. Then the saved bids got version 3, with an untested path for version 1.

| Option | Outcome |
|---|---|
| Build the old releases in CI | Rejected: a debug build of 0.1.0 took 13 minutes on a busy machine, and needs the history. |
| Commit a week's directories as files | Rejected: each node has 1.3 MB of preallocated files. |
| A week as `tar.gz` | 263 kB, since the nodes' equal batches are outside the compressor's window |
| A week as `tar.xz`, with the release's own exports | Chosen: 59 to 83 kB |

The check reads the saved bids before any node runs, and starts each node alone, because both now repair themselves from
the committee. Its first version missed that: `carrier status` replaced a saved duplicate by the other device's accepted bid.

It found one fault. `carrier verify --receipts` refused the exports of 0.1.0, which have no `round` column. The round is
now taken from a receipt. A refusal in such a file still cannot be proved, since the file lacks its evidence; a new export from
the saved bids can. Every other file of 0.1.0 and 0.2.0 opened unchanged.

The check first expected the cheapest bid to win the new round. Under `draw` it loses one time in three, so the check was wrong. It
now requires two winners and one lost draw, and that the exchange names those winners.

## Concurrent committees

The page's test files and the upgrade checks mostly wait for real deadlines, so CI runs one for each 8 cores. On 32 shared cores the
page's tests then took 255 s, and their step 522 s with its installs and build. An earlier serial run of the step took 993 s.
