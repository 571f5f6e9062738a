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
- **Coordinators limited a run on separate machines,** because every page opened there before it moved. A page that has bid before now starts a later round at its last shard's machine. A first visit still starts at a coordinator.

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
