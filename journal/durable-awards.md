# Keeping awards

## The problem

The exchange posts notices once, outside the log. They were in one file of the data directory, which backfill did not restore and
retention deleted. Replacing each disk in turn lost every award while `/ready` passed, since a node without notices looks the same as
one to which nothing was posted.

## Options

| Question | Choice | Instead of |
|---|---|---|
| How do notices reach a node that lacks them? | Backfill asks all peers for their awarded rounds, in one request per pass, and checks the exchange's signatures | Ordering notices in the next round's log, which puts 40,000 of them through consensus, and ties them to a log that a succession discards. Or asking the exchange, which may have lost its key. |
| How does a node know that awards exist? | An empty marker in the key directory, or a weak quorum's reports | One peer's report, with which a faulty node could keep every `/ready` failing. One report still starts a download, and its first failure ends that peer's turn. |
| What does retention keep? | The standings with the notices: 208 bytes per declaration, and the notice | Only the notices, which saves that much but needs a second format and a rebuild of all standings for one request |
| What about a lost disk after retention? | The manifest, result and declarations are certified, so they are restored without the batches or an audit | Nothing, which would lose the awards one retention period later |

The first plan decided whether a file was complete by reading every notice's signature at each start. That reads every round's file for
ever. The openings stay the commit record instead, and are renamed when the standings are rebuilt, so that the public counts survive.

Backfill and the API both write the store, so they now share one instance per round. With two, the API's would not have seen that
backfill had published.

## The proof of an award

It is the dispute's evidence with the opposite verdict: the certified standing, the signed notice, and one 81-byte disclosure per lane.
No new cryptography was needed. The price is that the standing is one Merkle leaf, so a proof of one lane lists every lane that the
carrier declared. A leaf and a signature per lane would hide those, but multiply the exchange's signatures by 20.
