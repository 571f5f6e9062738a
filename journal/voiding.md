# Voiding after a private decryption

## The problem

Seven nodes miss key generation, so exactly 14 hold shares. One of those is malicious and refuses repairs, each of which
needs 14 helpers. At the close the 13 honest holders release their decryption shares. The malicious one adds its own in
private, reads every curve, and publishes `NoKeyShare`. With the seven absentees that makes 8 statements, and the operators
void the round. In the simulator this worked with 1 and with 6 malicious holders, nobody was accused, and every client said
"No bid was decrypted". The threat model had argued that the 8 statements prevent it. They do not, since the attacker's
own statement is the eighth.

## Options

| Option | Verdict |
|---|---|
| Make the release fair | Impossible: whoever sends its share last can stop after reading the others. |
| Open bidding only with 20 confirmed holders | It prevents the attack, but no round could then open with 2 nodes down. |
| Count the confirmations of key generation as statements | There are always 14, so every void would be late, even after a loss on Monday. |
| Publish `HoldsShare` after the 14th seal | It adds a block of consensus to every close. |
| **Publish it when the clock passes the close** | Chosen. Nodes seal after the grace period, so the statements are in the log before the seals: in three simulated rounds of 21 nodes, 0.20 to 0.27 s after the close, against 2.0 to 2.2 s for the first seal. |
| Let a plain void do without the 8 statements | It leaks nothing, but would discard receipted bids while holders are merely down. Not taken. |

The attacker now has two choices. Without its statement the log has 13, nobody releases, and the void is plain. With it,
the void is late, and the checkpoint names the attacker, since 14 holders and 8 nodes without shares overlap among 21. It can also
state nothing more and block the round, as before.

Defaulters are the nodes with both statements, in either order. Requiring `HoldsShare` first would spare an honest node
that was repaired late, but the attacker could then escape by reversing the order.

## The wait for repairs

A repair cannot beat this attacker, who is one of the 14 helpers. It helps only against an honest holder that fails during the
release. So the wait is bounded by 3 s, counted from when the peer was first seen without a share, and is skipped with 20 live
holders. A malicious node that merely denies its share therefore delays a full committee by nothing.

## Encoding

The void of version 2 promised nothing about decryption, so its tag, 3, is now `LateVoid`, and the plain void has a new tag. A
reader of an old ending thus gives the warning without knowing the round's version.
