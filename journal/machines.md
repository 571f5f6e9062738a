# A log host for each shard, and a firm's further machines

**Problem.** `tally node` had one replica thread, one set of links and one machine. [Shards](shards.md) ran only in the simulator. A firm must be able to add a machine without the other firms'
consent, and no mistake of timing may give it two replicas of one shard, since those would sign conflicting votes.

## What is built

`host/` runs one log, whichever kind. `firm/` holds the latest control report, plan and shard reports of a process in watch channels, and hosts read and write only those. A link copies them between
processes, so one process and several run the same code. [storage.md](../docs/spec/storage.md#machines) has the rules, and [machines.md](../docs/machines.md) the steps.

## Options

### Connections

| Option | Verdict |
|---|---|
| One pair of connections for all logs, with a shard tag | Not built. One peer thread would carry every shard, and shards on different machines need their own anyway. |
| A port for each log | Not built. A firewall and a load balancer would change with the shard count. |
| One listener that routes by ALPN | **Built.** It completes the handshake, and registers the socket with the log's thread. |

The first sketch found a shard's peer by its key, as the control log does. But a placement is only its firm's word: it can list another firm's machine, and a dialler would then attribute that machine's
messages to the wrong firm, and displace the true link. So a shard's ALPN name has both node numbers.

### One replica of a shard in a firm

| Option | Verdict |
|---|---|
| Leases that the coordinator renews | Not built. A shard would stop with its coordinator. |
| A handover in which the old machine confirms that it has stopped | Not built. A dead machine confirms nothing, so the operator's word is needed in any case. |
| A round's assignment is synced before its keys leave, and stays | **Built.** A machine moves or is replaced during a round by keeping its key, as a node keeps its identity. |

The published placement doubles as the record: a coordinator with an empty disk gets it back from its peers before it hands out a key.

### Ended rounds when a shard moves

The first version let the new machine restore them from other firms, and the manual told firms to move one after another. That was wrong. Changes wait for the end of a round, so firms that
edit their files days apart all move within the same second, and no running slot has the shard's rounds. A test with four firms confirmed it: no archive within 180 s.

| Option | Verdict |
|---|---|
| Keep the old slot as a source, through the coordinator | Not built. It needs calls in both directions and a second role for a slot. It would spare the other firms' links. |
| Copy the directory before the move | Not built. A round has gigabytes, and the next one can open at once. |
| A firm moves only while a blocking minority of others does not | **Built,** with one byte in the gossip. Of 21 waiting firms, 13 move first. |

The same test then found that a slot which waited to move served no ended round, because it was taken for one that the coordinator had only borrowed.

Retention on the old machine learned of exports only through the updates for its remaining shards. So a machine that had lost its last used shard kept the bids for good. Every machine now gets an update of its own.

### A coordinator that misses the key generation

The round's keys then listed its identity for every shard, so it ran them all itself, at up to four times its share of the load.

| Option | Verdict |
|---|---|
| A delegation after the keys are certified | Not built. Every receipt and certificate would have to carry it, in both verifiers. |
| Shard keys that anyone can derive from the identity | Not built. One machine's secret key would reveal the identity. |
| The firm stays out of its machines' shards | Not built. It would use up the faults that a small round tolerates today. |
| A firm with machines delegates 16 keys at the start of each round | **Built.** The start is the previous round's end, usually days before the proposal. Other firms publish nothing more. |

### Public timings

A machine's rate gives its shards' bid counts. The coordinator adds the machines' processor times and rates into its own spans when a client asks. An average of their activities would hide one saturated
machine, so a span takes those of the busiest.

A machine's status first had its shard's height beside the firm's bid count. A model that polled one machine attributed all of 20 sparse bids to their shards, so the status now has the control log's heights.

## Measurements

Four nodes on three shared cores of a machine with a load of 50 to 110, 20,000 bids in 15 s on 100 lanes, no added latency, run alternately:
`tally testnet replay W --nodes 4 --rtt-ms 0 --shards S --processes-per-node P`. The load makes receipt times meaningless.

| Shards | Processes | Result after the close, s | CPU seconds of the busiest process | Its memory, MiB |
|---|---|---|---|---|
| 1 | 1 | 2.23, 2.17 | 4.5, 4.6 | 186, 177 |
| 4 | 1 | 2.18, 2.24, 2.20 | 7.4, 7.7, 8.1 | 290, 290, 300 |
| 4 | 2 | 2.24, 2.24, 2.23 | 5.0, 4.7, 5.0 | 263, 263, 255 |

A third run with one shard printed nothing within 100 s, and its logs were overwritten. Six smaller runs then passed; one of them chose a close 26 s away, as the replay does when proving is slow.

The seam and the link add nothing measurable to the close. At this low rate, four logs cost 70% more processor time than one, since each orders its own blocks.

## Open questions

- Each shard's replica sizes its jobs and its backlog thresholds for the whole worker pool. Dividing the workers would starve a shard with a few large brokers; neither was measured.
- A summary of hundreds of megabytes delays the other reports of its machine while it crosses the link.
- A coordinator that is down from the start of a round until its keys still runs all shards itself.
