# Telling an overload from censorship

## Problem

A client whose receipt is late has two explanations. Its nodes may be censors that claim to hold the submission, and then it must
try further nodes before the close. Or everyone is waiting, and then each further node costs a handshake and a fetch out of order,
just when new uploads need the CPU. [The quiet client](quiet-client.md) had one schedule for both, and each setting lost bids:

| Schedule | Censors | Overload |
|---|---|---|
| 0.7, 3, 9 and 27 s | Two in a row made any bid of the last 6 s late, and four cost 39 s | 122 and 364 bids lost in the two runs with faults |
| The same, shrinking towards the deadline | None late with 3 s left | Every waiting page asks seven nodes in the last seconds: 2,730 and 3,368 lost, and 172 to 529 in a restart, a flood or bulk uploads |

## Options

| Option | Outcome |
|---|---|
| The node says that it is busy | A censor says the same. |
| A certificate that a weak quorum stores the batch | It proves the most. But in an overload no such certificate exists yet, since busy nodes leave batches at their origins. |
| Ask all seven some 10 s before the deadline | Not built. It moves the storm, and does nothing for later bids. |
| **A weak quorum signs its own receipt delay** | Built. It costs a node two signatures and up to 40 verifications a second, and only while receipts are slow. |

Censors cannot forge it, because one of seven signers is honest. Without it, the client now asks every 0.7 s. With it, the client
gives the submission a second holder and then waits twice the delay. Its long poll ends shortly before the next question is due, so that
the reply can renew the certificate.

What it gives up: in a real overload, two censors in a row are escaped only after twice the delay. Six censors can also borrow the delay of
one slow honest node. The threat model says so.

A flood of valid duplicates had a second cause. A node recognized a duplicate only once the log had decided the first bid, and the flood
itself delayed that. A node now also remembers the lanes of the bids that it has published.

## Results

In the committee model, the worst of 200 submissions against six censors takes under 3.5 s, or 3.8 s if they deny their quorum, where it took 39 s. A receipt delay of 60 s costs 2
connections, where it cost 7.

On separate machines, one run each, with both changes. Each cell has the timely bids that were lost, and the p99 of small submissions.

| Load | Before | After |
|---|---|---|
| A flood of valid duplicates | 200; 31 s | 0; 32 s |
| A flood of proofs that are slow to isolate | Had not ended after 110 s | 0; 11 s |
| Bulk uploads | 529; 4.7 s | 0; 3.2 s |

I had expected the duplicates' latency to fall too. It did not, so something else let the flood reach every node.

In the simulator's burst on full links, clients send 1.2 times their payload, where they sent 1.5. The backlog then drained in 8 s, and the test
requires 10 s to show that there was one. So its burst is now larger, and its bound on the bytes is 1.3 in place of 2.

## Copies that made other bids late

At 20,000 bids/s, twice the capacity, 53 of 600,000 timely bids were lost. All were the tail of one carrier's 207, sent 4.6 s before the close.
My first guess was that slow acknowledgements kept its window small. But that would have hit every large upload, and the others were whole.
The committee model shows the same loss, a fifth of 200 bids at 1.5 Mbit/s, when the second node answers `missing`: eight submissions ask, and their copies take the
uplink from those that no node has yet. Now only the oldest asks until all are sent. Asking nothing would give a whole upload to a censor.

## A delay that never ends

A test of the page found that without a quorum the certified delay grows as fast as time passes, so no third node was ever asked, even if the second was paused.
A client now ignores the certificate of a node that has no quorum, until it has tried three. Always ignoring it failed the bound of the split test. Capping the wait at 32 s instead cost a third connection in a long overload.

That test then failed with a second upload. The third question now comes before a paused node has noticed that it lost its peers, so on resuming it answered `missing`
and claimed a quorum. Confirming `missing` by one more poll only after a stalled query still failed 2 of 16 runs. Always confirming it broke the bound against censors, with 3.8 s.
It is now confirmed if the holder had no quorum, which passed 32 of 32.
A review found that a censor could then deny its quorum, and the next question cancelled each confirmation: at round trips of 150 to 200 ms, six made 60 of 200 bids late.
A confirmation is now never cancelled, and none is late.

## Screening without its timeout

I suspected that publishing unscreened bids after 400 ms lets a flood reach every node, and removed that. On separate machines, small submissions then had a p99 of 0.88 s beside forged proofs,
0.99 s beside duplicates and 0.89 s beside bulk uploads, with no bid lost. But three simulator tests failed, one with 1,793 timely bids refused, so **the timeout stays.** The machines also differed
from the earlier runs', so the gain may not be this change's. The other runs of that build, one each with 2 vCPUs, include the one above:

| Load | p99 | Lost | Close to result |
|---|---|---|---|
| 8,000 bids/s | 0.84 s | 0 | 5.3 s |
| 10,000 bids/s, three seeds | 0.99, 3.8, 5.5 s | 0 | 5.6, 5.4, 7.1 s |
| 20,000 bids/s, with 5,400 receipts a second | 33 s | 53 | 35 s |
| The rising load | 0.90 s | 0 | 5.6 s |
| A full round; all nodes restart 10 s before the close | 3.5 s | 0 | 6.6 s |
| 60 s; 3 nodes starved of CPU and 4 that keep pausing | 3.1 s | 0 | 6.4 s |
| 60 s; 5 paused and 2 starved at the close. The last page had the result 32 s later. | 0.73 s | 0 | 5.8 s |

## An entry node that is cut off in an overload

In [the promise check](promise-check-0.3.0.md), four nodes were cut off 4.5 s before the close, and thousands of bids that they had acknowledged were lost. Their clients had asked a second node,
which under a proven delay waits 5 s for its fetch before it answers `missing`. Shortening that wait near the deadline would turn every slow fetch into a copy. The second node now
answers as soon as every holder of the batch is silent, which takes about a second. A unit test covers that. It has not been measured on separate machines.
