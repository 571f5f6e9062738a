# Ten times Thursday

**Problem.** Nothing should grow faster than the job. Ten times Thursday is 8 million bids of 400,000 carriers on 30,000 lanes.
That many carriers allow only 2 steps per element, so a bid has 4,992 bytes and each copy of the round takes 40 GB. The machine
has 128 GiB and less disk than that.

## Making it fit

| Option | Outcome |
|---|---|
| Extrapolate from 20,000 and 200,000 bids | The first attempt. It cannot show a cost that begins at a size, such as a hash table's resizing. |
| 4 nodes, as in the smaller runs | 160 GB. |
| **2 nodes on tmpfs, and the archive on disk** | Chosen. 80 GB, plus the generator's 40 GB of encrypted bids. |

The generator's copy fits only because it shrinks while the nodes' copies grow. It had one buffer per bid, and freed buffers of
5 KB stayed in the heap. It now encrypts in time order into large blocks, which return to the system as submissions are answered.

Thursday itself was run with the same layout and committee, so that only the size differs.

## Result

Both ran once, at 25,000 bids/s, with every bid counted and every curve equal to the plaintext's.

| | Thursday | Ten times | Ratio |
|---|---|---|---|
| CPU time of a node | 167 s | 1,788 s | 10.7 |
| Peak memory of a node | 916 MiB | 4,226 MiB | 4.6 |
| Receipt p99 | 307 ms | 338 ms | 1.1 |
| Close to result | 4.4 s | 7.8 s | 1.8 |
| Audit on 8 vCPUs | 16.7 s, 338 MiB | 172 s, 1,580 MiB | 10.3, 4.7 |

Encrypting the larger workload took 54 minutes beside other work, so it was not repeated. Its nodes were restarted on commit
`2c9a15d` before the first bid. The longest receipt was 772 ms. With the hash tables that [B-trees
replaced](node-throughput.md#the-second-pass), a pause of 0.8 to 2.0 s was to be expected at this size.

## One bid per submission

200,000 carriers with one bid each, at 25,000 a second, make as many requests and signatures as 500,000 ordinary bids a second.

| Version | On-time bids uncounted | p99 |
|---|---|---|
| First run, 4 nodes, portable backend | 100,065 | not recorded |
| [Submissions are admitted when no more requests can wait](overload-at-close.md#two-later-failures); 2 nodes, IFMA, a busy machine | 126,206 | 259 s |
| The next two changes, on an idle machine | 123 | 1.5 s |

I had taken the limit on waiting requests for the cause, and the second row refuted that. There were two more, which were fixed
together:

- **The node** kept a waiting request's whole share of [the API's memory budget](host-costs.md#a-bug-on-the-way).
- **The generator** had one HTTP/2 connection per node. A connection is one task, and among 100,000 waiting submissions it was polled
  so rarely that it carried a few thousand requests a second. The generator now has one client per 1,500 submissions a second.

The 123 were all scheduled in the workload's last 22 ms, which ends 250 ms before the close. The generator shares the machine with the
nodes and ran up to 226 ms late, so they probably reached a node after the close. That was not traced bid by bid.

## The committee's size

At 1,500 bids/s a node's CPU time goes from 5.4 to 8.7 to 12.1 s for 4, 21 and 51 nodes, and its memory does not grow. The time to
the result goes from 4.4 to 6.0 to 15 s only because all nodes decrypt on the same 32 vCPUs at once.
