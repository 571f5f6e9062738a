# A stored round that is still open

The week of 0.5.0 must show that a later build resumes a sharded round: that it loads each shard's bids, totals and signing key, and
the coordinator's key shares. Only a decryption shows the last two, and that needs the close to pass. No step may race a deadline.

| Option | Why not, or its cost |
|---|---|
| A close in 2100, as in the one-node fixture | The round never decrypts. |
| The same, and the check moves the clocks with libfaketime | Every check would need the library, and could not test a static binary. |
| **Record in 2020, with a hold of a day** | Only the recording needs the library. The nodes find an outage at the close and hold the round. `release` then decrypts it, and `extend` reopens it, so the check extracts the week twice. |

Round 2 has the bids of round 1, so the recorded curves of round 1 are its expected result. The week has 340 kB, and its check took 43 to 61 s in ten runs,
five of them on two cores, at a load average of 1,000 to 2,700.

The nodes have stored each other's signed placements, so the week keeps its ports. With moved ports, nodes and clients would first dial the old ones, where another test's committee may listen.

## What still has a deadline

The earlier weeks run a new round through its awards. A claim period counts time with a quorum, so no clock setting ends it early, and that round has real deadlines:
60 s for seven commands and 40 s for five, where it had 30 s and 20 s.

## One failure

In one of about 50 runs of those weeks, `carrier awards` at a lone node returned an error, whose text the script discarded. The load average was about 900, and 20 s later the machine had no thread ids left.
77 repeats of that step passed, 30 of them with pauses of the node of up to 2 s. With pauses of up to 4 s of the node or the command, 7 of 45 failed with exit code 3: a node has 5 s to
start a document's response, and there was no other node to ask. The failed run's step took at most 4.8 s, so that is not proven to be its cause.
The step now waits until the exit code is not 3, and an error's text is printed.
