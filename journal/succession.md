# Replacing a committee

## The problem

Version 0.2.0 replaced a firm by giving everyone a new committee file. Every signature binds the committee's fingerprint, and a
node held one committee. So the new nodes could not verify an earlier round: they served none, restored none, and refused the
last round's notices. Each of 40,000 carriers also had to fetch the file and compare its fingerprint, and a lost exchange key had
no remedy but the same.

## Checking a round against its own committee

| Option | Verdict |
|---|---|
| Pass the right committee at each call | About 40 calls in nodes, clients and the audit, and a forgotten one fails only after a succession. Rejected. |
| One client per committee | The old file names the nodes that left, and not the new ones. It works only while a quorum of the old nodes remains. Kept only as what an old file does. |
| **A statement names its round, and verification selects the committee from the chain** | Chosen. `Statement::round` is implemented for the statements that clients read, and `VerifiedRound` holds its own committee. |

The replica gets the committee without its chain, so that nothing an earlier committee signed can enter a later log.

Selecting the committee was not enough for refusals. The client compared a refusal's signer with the number of the node that sent it, but
nodes are numbered by name, so a new firm renumbers others. The client now translates the number through the node's key. A new firm signs
no refusal for a round that it did not run.

Files written by the old procedure have no chain. A node therefore stores each committee that it runs in its key directory, and
a new node takes the earlier ones from a weak quorum. Directories of 0.2.0 hold only the last fingerprint, so a replacement made
under that version needs the old file once.

## Certifying the successor

| Question | Choice | Instead of |
|---|---|---|
| Who proposes? | Nobody. Each approval record carries the whole candidate. | A motion. Motions are signed by the exchange, which may have lost its key, and are archived. An unsigned proposal would let one node fill the 64 slots. |
| When is a candidate verified? | At the 14th approval of its hash | At each record, which would let a faulty node's 4,096 records cost about 35 signature checks each on the replica's thread |
| What does the certificate cover? | The whole successor, with addresses | The fingerprint. One node could then give a client false addresses for good. |
| Does the fingerprint cover succession keys? | No. The identity signs them. | Covering them. The key is never backed up, so a lost key disk would change the fingerprint, and the runbook for that needs it to stay. |
| How many signatures? | All, and a reader counts the valid ones | Exactly 14. After a lost key disk, files differ in that node's key. |
| Do nodes switch by themselves? | No. They serve the certificate, and operators restart them. | Switching. Node numbers change, `[peer_addresses]` uses them, and the unit cannot write `/etc`. |
| When does a command look for a successor? | After it fails because nodes name another committee. It then runs again. | Before each command, which costs 40,000 requests in the closing burst, and breaks offline commands |

`identity export` never makes a succession key. The first plan had it add one where none existed, but clients with a file of 0.2.0
expect that node's identity, and eight such exports would have made the first succession unverifiable for them.

The erased keys protect less than it first seemed. Whoever steals 14 old identities, and controls a stale client's network, needs no
false successor: it can run false rounds as the old committee. The keys keep that from becoming permanent, since no client stores the
thief's committee. That is also why identities are acceptable for a committee without succession keys.

The page looks for a successor only if a status names another committee *and* its own does not answer. With the first condition alone,
one faulty node could make every page download seven chains at the close.
