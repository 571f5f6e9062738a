# Opening a round with 400,000 carriers and 30,000 lanes

**Problem.** From `exchange create` until the round took bids, Tenfold needed 10 s on a quiet machine and up to 25 s on a busy one. On separate machines, the keys came 9.5 s after the proposal. The target is 6 s.

## The limit

| Step | Least time | Counted as |
|---|---|---|
| Reading the two sheets | 0.2 s | 35 MB of CSV on one core |
| The upload, and one copy for every firm | 0.5 s | Three transfers of 21 MB at 1,450 Mbit/s, with a manifest in pieces, and their round trips |
| Ordering the proposal, approvals, dealings, confirmations and endorsements | 1.3 s | Five blocks of 0.25 s |
| Together | **2.0 s** | |

## Measurement

21 nodes ran on one idle machine with 32 cores, as `tally testnet up DIRECTORY --node-mbit 1450`, with round trips of 30 to 80 ms. The command was `tally exchange create --shards 3`.
The builds `528768cd` and `5f8c34d6` ran alternately, three times each. Times are in seconds.

| | Before | After |
|---|---|---|
| **`exchange create`** | 10.2, 10.3, 11.8 | **5.49, 5.53, 5.55** |
| Reading the sheets, as `--dry-run` | 2.1 to 2.3 | 1.0 to 1.2 |
| From there to the adoption | 5.9 to 6.6 | 2.9 to 3.1 |
| Key generation | 0.9 to 1.0 | 1.0 |
| From the keys to the command's end | 1.2 to 2.0 | 0.4 |
| Steps of a replica thread above 64 ms, in all 63 nodes | 15 | 1 |
| `roster enrol`; `suspend`; `list` | 5.7; 5.3; 2.5 | 2.5; 2.1; 1.4 |
| `exchange participation`; `node check` | 1.4; 1.6 | 1.4; 1.6 |
| `status`, `round status`, `node inspect`, `extend`, `cancel` | At most 0.8 | At most 0.8 |

The histogram has no bucket at 50 ms. Three further steps took 32 to 64 ms afterwards, and 13 before. Which step is the slowest now is not known.

## The changes

The rows above separate the changes only by phase. The two in the middle phase were not timed apart.

| Change | Cause | Its own effect |
|---|---|---|
| Check keys in the vector kernel | A key took a square root in scalar code, twice in the command and once in each node. That was two thirds of a dry run's profile. | With the ids and keys of all rows decoded in parallel, a dry run's CPU time fell from 6.8 to 7.2 s to 2.3 to 2.6 s on a loaded machine. |
| A table for ASCII ids, and no index of similar ids unless a carrier is enrolled | Unicode's skeleton ran up to eight times for each id, and was about 30% of an edit's profile | Not timed alone |
| Forward the manifest in two hops | One node sent 20 copies, which is 2.3 s of its link | Five nodes send four each, which is 0.9 s by calculation |
| Sign and encode the relayed proposal in a job | It took up to 176 ms of the replica's thread | See the steps above |
| Wait for the terms | The command and the generators downloaded the roster that they had just sent, after a node had compressed it | 0.8 to 1.6 s |
| Send the manifest to further machines at its adoption | They got it with the keys, and started their slots 0.95 s after the coordinator | Not measured |

## On separate machines

Four runs with three or four machines of 8 vCPUs a firm had the keys 6.3, 6.5, 7.4 and 7.7 s after the proposal, at a generator that shared its machine with others. **That misses the target,** and excludes reading the sheets.
They lacked the last change. The counters of the slowest run have a resolution of 0.7 s. In them, the upload takes about 1.4 s, each hop 0.7 s, and the adoption another 0.7 s.

That run also showed a wrong guess. A forwarder passed the record on only if nobody had acknowledged it, so that a node which fetches it late would not. One forwarder sent nothing, evidently because another's children had acknowledged first.
Its four children then waited 2.5 s behind seven needless copies, which other nodes had requested from the same holder while theirs were in transit. A forwarder now skips only the children that have acknowledged.

## A near entry node, and no second copies

The counters of the run with 6.5 s show two further costs. The upload took up to 2 s, at no more than 24 MB/s. After the adoption, one node sent five copies that had been requested while the first were in transit, and the confirmations took 0.8 s instead of one block.

| Change | Why this form |
|---|---|
| A proposal of 8 MiB or more goes to the nearest of seven nodes, after at most 150 ms of probing | The upload's time is a number of round trips, for TCP's slow start and its windows. |
| For 2.5 s, a holder answers a request for the manifest as missing | The requester cannot know that an id is a manifest. The children of a faulty forwarder wait about 1 s longer. |

**Neither has a gain of its own that exceeds the noise.** With 21 nodes on one idle machine, `52476fc1` and `0c5d6a0d` alternated, and a replay had the keys of 400,000 carriers after 4.3 to 5.7 s and 3.8 to 4.9 s, in six runs each. The medians are 4.5 and 4.3 s.
Its proxies have no slow start. On separate machines, Marketplace's opening took 3.4 s in one run, against 3.9 to 8.1 s in four earlier ones on other hosts.

## Not built

| Option | Why not |
|---|---|
| A manifest in pieces that every peer passes on | It would save about 0.7 s more, and needs a new message, memory for reassembly, and a defence against false pieces. |
| Dealing before the adoption | A dealing is bound to the manifest's digest and layout. It could save one block, 0.25 s. |
| A roster as a difference from the previous round's | It would shrink every transfer from the second round on, but a node that lacks the previous round needs the whole one anyway. |
| Hashing each byte once | A pass takes 10 ms. |
