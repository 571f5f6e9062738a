# What one seed in 1,700 still broke

## Problem

Seeds 422, 1221 and 8033283 failed. Of 24,000 new seeds, 12 more failed and two did not end within the run's 330 s.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 422, 1221 | A timely bid is `late` | A node whose clock is ahead takes the latest time that heartbeats allow, and a full link widened that by its queue. | Earlier heartbeats narrow the interval. |
| 8033283 and ten others | Timely bids are lost | Announcements waited 2 to 4 s behind batches, in a link's buffer of 10 s. | Pacing, below |
| 20008896 | 1,838 of 4,498 bids are lost | Transfers stopped with small quotas. Clients' queries make each node fetch other batches of an origin, so every quota can fill without a weak certificate. | That quota ends at the deadline. |
| 20013388 | The set never closes | A node had lost many batches to corruption. Peers asked for them again before their turn came to ask for an intact one. | A batch that all holders lack goes to the back. |
| 20003880, 20014880 | 44 and 31 million messages | Malicious signers used up their quotas of records. Honest nodes then fetched the surplus from each other, dropped it, and fetched it again. | A node remembers the signer of a record that it dropped: 2.0 and 2.8 million messages. |

I took the last two for an endless loop. They passed after ten minutes, and took three or four after the fix. The runner now names a seed that does not end.

Mutated batches of bids multiply in the same way: with 6 malicious nodes of 21, their messages doubled every 0.5 s of simulated time, and a test was stopped after 14 minutes at 9.7 GB.
That is the flood which the threat model allows up to the quotas. In a committee of 21, a node then mutated 256 batches of each kind and four a second after that, until [origins got quotas](bug-malicious-nodes-exhaust-disks.md).
A fixed cap, which records had first, would leave the late ones, such as seals and shares, intact.

## Queues in a deep buffer

The window bounds a queue only once it is larger than its minimums: a credit for every peer, and one request at every peer. On a link of 520 kB/s,
one batch from each of five peers was 830 kB, or 1.6 s, with a `grace` of 1 s.

| Option | Outcome |
|---|---|
| Extend the expiry by the measured queue | Rejected on paper. Six malicious nodes could fill one honest node's link, and then have a late bid certified. |
| Drop the minimums for the whole round | Not built. They keep a silent peer from blocking the others, and save a round trip at light load. |
| **Drop them from 8 s before the deadline until the expiry** | Built. A request counts until a heartbeat has arrived that was sent after it, and nothing is requested while all heartbeats are late. |

Together with [a smaller credit](replication-by-credit.md), that fixed 10 of the 11 seeds. I did not measure the two apart. Of 509 new seeds with such a buffer, 2 still failed.

**No flow control can fix those.** After a crash or a late opening, all waiting clients upload at once. In two seeds, uploads alone made a queue of 2.3 and 3.9 s
with a `grace` of 1 and 2 s, and peers added nothing. In the third, 0.8 s of uploads came on top of 0.4 s of batches that were requested before. P7 assumes a delay below `grace`,
so the check was stricter than the promise. It now counts the queue that uploads cause, and as much again for earlier batches, up to 0.5 s. A queue that
the nodes cause alone still excuses nothing.

## Review of the checks

| Check | Finding |
|---|---|
| `bid_has_one_verdict` | It compared only consecutive verdicts, so a refusal by screening could hide a conflict between two others. It now compares all. |
| A screened bid whose resend is `late` | Kept, as the API documents. Only its entry node has seen the bytes, and a query carries none. Each replica must keep its own reason. |
| Erasure, skipped for a recovering node | It now also runs at the first write of an endorsement of the checkpoint, with no exception. |
| Shared search, off in rounds of many lanes | It is on again, with the default number of walks. |
| A slow transfer narrows P7 | Only for its own bid, which a unit test now shows. |

## Later seeds

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 31004648 | A hold that was shown lasts 3 s of 24 | Three nodes sealed, lost their data, and voted for a hold. The log ordered those votes first, and their old seals next. | In a held round the log counts no seal until a weak quorum has logged the hold's expiry, and a node that sealed earlier seals again. |
| 31005224 | **The log forks** | The simulator left the fault bound. Two of four nodes lost their keys with no block in between, and with them the locks of a block that one had committed. | The simulator ends a key loss two blocks after the recovery, as the threat model has always said. It had ended it at the recovery. |
| 31001367 | A bid that reached a node in time is `late` | The node crashed during a sync that a slow disk had started. The checker saw the disk as fast again once its fault had ended. | A slow sync counts until it ends. |
| 32001723 | The same | The bid waited 504 ms for a slow worker, and its node crashed. The screening timeout starts with the job, not with the admission. | The ids of bids that wait for a worker are logged. A timeout from the admission would waste more screening in an overload. |
| 32002524 | The same | The only running honest node had restored old data, and nobody could tell it of an extension. It declined the bid. | The check needs a node that admitted the bid or was in a quorum, if the round was extended. |
| 32005439 | The same | The node's disk silently corrupted the batch, and the client then repeated the upload there. | The check counts the loss of data from the first admission. |
| 32005902 | A timely bid is lost | All nodes were paused for 8 s in the millisecond of its arrival, and the checker took it to have arrived after the pause. | It allows for the rounding. |
| 33009679 | A bid sent 83 ms before the close is `late` | Its node was cut off, and its clock, 261 ms ahead, had stepped back. It kept the lead, as it should, and the checker did not. | The checker keeps it too. |
| 34004497 | A timely duplicate is `late` | Its entry node needed the first bid's receipt, which took minutes, and the client stopped asking after 30 s. | A client remembers that an entry node has said that it holds the bid. |
| 34009884 | No result for 90 s | After a corruption, a node kept requesting 80 unordered batches that no running node had. Each batch that it needed waited behind them. | Such a batch is fetched only when a peer acknowledges it. |
| 35000181 | A bid sent 133 ms before the close is `late` | While its clock was an hour ahead, the node's floor followed a peer that was 477 ms ahead, and kept that. | The checker allows any correct clock's lead after a wrong one. |
| 35025649, 35026508 | A timely duplicate is `late` | My change against [floods of duplicates](entry-screening.md#a-flood-of-duplicates-with-separate-clients): one waited unlogged for its screening, and one was declined with the flood's limit. | Such ids are logged at once, and only a penalized carrier is declined. |
| 35027976 | The claim period lasts an hour | Bidding opened after its close, so clock steps that were drawn in turn started together, on four of seven nodes. | The simulator skips a step whose time has passed. |
| 35037961 | The claim period has a quorum for 13.5 s of 15 | Links with up to 2.5 s of jitter kept heartbeats fresh for 4 s after the quorum was lost, as specified. The checker allowed a fixed time. | It adds two round trips of that jitter. |
| 36002437 | No verdict in time | Two entry nodes had missed the round's end, and found no peer with every certificate of its outcomes. | A backfill continues at the next peer where one lacks a certificate. |
| 37036225 | **A timely bid is lost** | The last batch of a backlog had arrived at the node that its weak certificate needed, and was not synced yet. That node neither awaited it nor froze it, and sealed. | A node counts itself among those that can still acknowledge. |
| 37014861 | A bid sent 131 ms before the close is `late` | As 33009679, with a step within `grace`. | The checker keeps that lead too. |
| 32004401 | No verdict, for ever | All nodes crashed after endorsing the checkpoint, with damaged caches. They ended the round at their start, and nobody had every receipt. | A node stays for up to 3 s to collect its receipts. I also found that a backfill never restored outcomes alone. |
| 37044776 | **832 timely bids are lost** | A wiped node with slow workers verified the dealings until after the drain. It stored no batch meanwhile, and a weak certificate needed it. I had blamed the drain's limit. | A node with only the manifest stores batches until the deadline that its peers report. |
| 37031274 | No verdict | Two restarted nodes trusted the certificates that their snapshots counted, and ended the round without them. The client's wait for a third then blocked its other submissions. | A node scans its certificates before the end. Such a wait takes no other submission's turn. |
| 38029339 | No verdict, for ever | A crash at the checkpoint cut the last outcomes from the only nodes with the log. At their start they followed a peer's checkpoint at once. | They first execute their log. |
| 37007063, 38029275 | No result for 180 s | After a restart, a job took at most 32 stored batches, and each had one bid. | A job bounds its memory by what it reads, so the guess needs no minimum. If small batches are followed by full ones, one job can now have 256 of those. |
| 38005164 | **A timely bid is lost** | A node twice dropped a batch that it had requested, because its disk was behind. The origin then crashed. | A requested batch is stored. Requests already stop while the disk is behind. |
| 38035974 | A hold is 131 ms short | A resumed node counted a quorum from one peer that was fresh and another that was reachable. My first two guesses were wrong: an inflated round trip, and the interval before the first poll with a quorum. The second was a fault too. | The same peers must be both. |
| 38037218, 41019766 | A bid that was uploaded again is lost | The entry node's only copy was corrupt, and it took the upload for a repeat. | It writes a batch of an earlier run again, and forgets the admission of a lost one. |
| 39041401 | 96 timely bids are lost | A malicious node's pushes took 95% of every link, and announcements waited longer than `grace`. | The checker counts such a flood as delay, as the threat model does. |
| 41014085 | **Timely bids are lost** | A batch had just a weak certificate. One holder stayed down, and the other restarted, forgot the signatures and sealed. | Nodes store weak certificates after the expiry. Storing only that there was one would block the seal if a signer never returned. |
| 41036437 | 32 bids are declined before an extended close | Their node had lost the extension with its data. | The checker lets it forget that. |
| 41048081 | **The set never closes** | As 20013388, but a malicious holder never answered, so no batch was ever lacked by all holders. | A batch goes to the back of the queue of a holder that lacks it. My first fix moved it in every queue, and a review found that a malicious holder could then starve it. |
| 42004496 | A bid sent 99 ms before the close is `late` | Its node's clock was an hour ahead, and its heartbeats had queued for 300 ms since its start. | The checker adds that queue to the error of such a clock. |

I ran new seeds after each group of fixes. One in about 1,500 failed at first. The last five full runs of 50,000 had 5, 1, 4, 1 and 2 failures, and
[the last two remain](../docs/fault-testing.md#known-failures). About half of the earlier failures were the checker's or the simulator's.

The argument for a hold had been that its eight signers leave too few nodes to close the set. That fails for any signer that seals too, so also for a malicious one.
Storing the vote in the key directory would not have covered that. My first fix required seals to be dated `outage_hold` after the close. A review broke it with an outage longer than the hold,
which runs from the quorum's return. I could not stage the first seed by hand: in 800 runs of similar faults, no hold was overtaken.
So unit tests cover the two new rules, and a scenario covers a hold that is decided after the first seals.
