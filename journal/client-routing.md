# How clients find a shard's machine, and their own lanes' results

With shards, a carrier's evidence is signed by its shard's keys, and its requests have to reach one of several machines of each firm.
Adding a machine must need no new committee file or page.

## Routing

| Question | Choice | Rejected |
|---|---|---|
| Where the shard enters | In the driver. `Request` and the state machines still name only firms, and one `Router` without I/O serves tokio and the page. | A shard in every request: it changes each state machine, its models and the simulator, for a value that is constant in a transfer. |
| Health | One table for a carrier, whose status polls move to its shard's machines. One for each shard in a pooled client. | One for each machine: a carrier's watch would then warm connections that its upload does not use. |
| When placements are fetched | With the shard, after `wrong_shard`, and after a failure on the next connection that answers | A poll costs every page a request. A redirect is refused by the page, and repeats a large upload each time. |
| The page's policy | Each firm's host and its subdomains, on any port | Any HTTPS host would let a fault in the page send prices anywhere. Exact origins need a new page for each machine. |

A placement is signed but reviewed by nobody, so it cannot name a machine without TLS if its firm has TLS.

Three guesses were wrong:

- **That every machine has every round's terms.** It has only those of rounds that it ran. The router therefore keeps the home round with the home shard.
- **That a machine's status is its coordinator's.** It lacked the ended rounds, so an open page never heard of its awards. A first run of the browser test hid that, since the page asked for its notice only after it was posted.
- **That a placement always applies.** A firm that missed key generation runs that round's shards on its coordinator.

A stored placement could name only machines that no longer exist, and then no answer would ever trigger a refresh. So the status returns to the coordinators once a blocking minority has failed.

Two later findings:

- **A caller that passed no round** got no verdict in a sharded round, although its bids counted. A model's check of the promises found that. The client now downloads the terms beside the first upload.
- **Coordinators limited a run on separate machines,** because every page opened there before it moved. A page that has bid before now starts a later round at its last shard's machine.

## First visits

Four machines a firm sustained only 2.8 times the rate of one, because every first visit cost a coordinator a handshake, the status and the terms.

| Option | Verdict |
|---|---|
| The coordinator serves only the status and the placements, and the client then moves | Not built. It leaves every handshake there, and every page a second connection. |
| Several addresses behind one name | Not built. It spreads the load, but each page still has to move to its shard. |
| Signed placements as a hint in the committee file, and so in the page | **Built.** They are outside the fingerprint, and newer ones replace them, so a stale file still works. |

The number of shards is only in the terms, so a client guesses the exchange's default, one for each machine. A page's key is encrypted until it is unlocked, so the page stores the public key with its routes.
A browser without a key takes random machines, and moves once it has one. The generator models carriers that have enrolled in their browser, with a current file.
A client sends the version of its placements, and gets an empty list if they are current. Two failed machines suffice to fall back to the coordinators while no node has confirmed the hints.

Four firms of four processes served 2,000 pages and 30,000 lanes, with `testnet replay --processes-per-node 4 --tls --clients separate`. The builds ran alternately, three times each, at a load of 100 to 190.

| Summed over the firms | Before | After |
|---|---|---|
| Downloads of the terms at the coordinators; at each other machine | 2,000; 0 | 478; 488 to 530 |
| CPU time of the coordinators' API threads over that of another machine's | 3.2, 3.7, 2.7 | 1.9, 1.9, 1.8 |
| Connections a page | 2.8, 3.0, 3.8 | 2.0, 2.4, 3.3 |

The coordinators also answer the generator's monitor, about 5,000 to 7,700 statuses a run, which are most of their remaining requests. The remaining connections are the spare ones of a small round whose bids all come in the last 20 s.
On separate machines at 151,000 bids/s, the coordinators' machines then had 2.52 idle vCPUs and the others 2.65, with 2.4 connections a page. That still exceeds the target of 2.

The terms stay as they are. They have 2.1 MB, and 226 kB with gzip. Level 9 gives 218 kB, brotli 197 kB or with 2 s of work 181 kB, and gzip of the lanes by column 198 kB.
Replicating one carrier's 20 bids moves about 1.8 MB, so none of these is worth a format change or a dependency.

## Pages around the close

| Found on separate machines | Cause | Fix |
|---|---|---|
| With five nodes paused or killed, 99% of the pages had the result 10 to 12 s late | A page asked a second node 12 s or more after the close, and spread its reconnection as if the whole crowd moved | It asks after 3 s without a report of the close, and moves within a sixteenth of that spread |
| With seven coordinators lost, 2.7% of the pages had it 20 to 40 s late | Their machines announced the result about 0.7 s before they had it. Those pages opened 7 to 15 connections, which exceeds their budget of attempts. | Such a node holds the request for up to 1.5 s |
| Status polls took about 0.3 of 2 vCPUs in a drain | Every page got three responses from the close to the result | The poll skips a decryption of under 5 s |

Each has a test on a simulated clock. Their effects on a crowd were not measured here.

## Own lanes first

The overview's digest was one flat hash, so format 5 commits to groups of 8 summaries in a Merkle tree. A group has about as many bytes as the three levels of path that it saves.
A multiproof would save about a third, by calculation, and was not built.

With 30,000 lanes, the excerpt for 20 lanes has 10,812 bytes, and the overview 420,380. That overview compressed to 28,934 bytes, because nearly all its lanes had three bids or none.
The rule that chooses between them assumes about 6 compressed bytes a lane, which was not measured on skewed lanes. The effect on a crowd was not measured here.

## Times at 30,000 lanes and 400,000 carriers

[Performance](../docs/performance.md#commands) has the table. A carrier with 20 lanes waits for nothing. The three worst:

| Step | Cause | Outcome |
|---|---|---|
| Reading the roster, in every exchange command | Half was a check of each key, on one thread | It uses all cores. On 3 cores at a load of 110, `create --dry-run` took 4.4, 5.6 and 5.2 s before, and 4.6, 3.9 and 4.7 s after, alternately. `Manifest::validate` still repeats the check, in parallel. |
| Recovering 20,000 bids: 75 s of CPU time | A bid's randomness depends on its step, so each of 257 steps costs a constant-time multiplication | Unchanged. It runs on all cores, and only after a lost device. |
| `round archive` of 453 MB: 227 s, of which 13 s were the client's CPU time | It waited for nodes on the same cores | Not diagnosed |

## The service with 1,000 carriers

`examples/week.py --carriers 1000 --lanes 3000 --early-percent 0`, with 4 firms and the service on 3 cores at a load of 60 to 90. The last receipt came after 5.6 s with one shard, and after 7.2 s with
4 shards on two processes a firm. That is one run each, and both had the plaintext awards.
