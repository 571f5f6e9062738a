# One node can read the curves, and then have the round voided

**Open.** A model found it in a review. [Voiding](voiding.md) has the attack, and the options that were weighed.

**What cannot be fixed.** A round must finish when exactly 14 nodes are live. So 13 honest nodes must release their shares to
a 14th that has behaved well so far, and whoever speaks last can read the totals and stay silent. No protocol prevents that.

**What could be.** The silence would cost only time if the other seven nodes had shares: any of them would finish the same
decryption on its return, and no void would be needed. They have none because they missed key generation, and a repair needs
14 helpers. Dealing to absent nodes needs a key of theirs that is published in advance. A long-term key would open every
past round once stolen, so it would have to be a series of single-use keys, published weeks ahead and erased in turn. An absent
node also cannot complain of a bad dealing, so dealings would have to be publicly verifiable. That is another key generation protocol, with
new proofs. **That fix exists, but is too large for a release of corrections.** It was not attempted.

Requiring 20 confirmed holders before bidding opens also prevents the attack, but then two stopped nodes prevent every round.

**Expected failure:** `known_issue_fourteenth_holder_chooses_a_void_after_decrypting` in `tally-sim`.
