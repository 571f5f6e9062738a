# Format version 3

**Problem.** A private bidder list, a second kind of void, withdrawn lanes and committee succession all change
signed bytes, and everything that 0.1.0 and 0.2.0 stored must still open. [Version 2](format-version-2.md) set the
method: the manifest names the version and selects the round's rules, and a value is written as it was read.

The version was raised first and by itself, with the manifest's one new term. The other changes then appended enum
variants, so none had to wait for another. The version 2 archive vectors were copied before they were regenerated,
and both verifiers check the copies.

**The manifest.** One list of fields still generates both directions. A field can now name its first version and its
value before that: `bidder_list` is `Public` in older rounds, which is what they were. So the access check needs no
case for them. An unknown version byte used to be read as the length of a version 1 title, and failed as truncated
input. It now fails by naming the version.

**Structs that would have grown.** Borsh has no context, so a new field deep in a stored value needs a marker of its
own. Three were avoided, and two could not be.

| Needed | Obvious encoding | Chosen |
|---|---|---|
| A digest of each lane's sorted ciphertexts | A field of `LaneResult`, which archives, plans, curves and saved results hold | `LaneSet.digest` hashes the old digest and the new list. No encoding changes, and the shares' context binds the list too. |
| A salt for each standing | A field of `Standing`, which disputes and the file `standings` hold | The salt is the standing's sibling in the tree, so it travels in the path. |
| A public archive | A second magic and a second reader | Three more entries. The audit shares everything but the section of bids. |
| The declarations' blinding | | A prefix that no count of lanes can equal, as in the manifest |
| Ciphertext digests in the outcome cache | A new cache, with its own rule for staleness | A last field, which is empty if the record ends before it. Ended rounds still serve their outcomes. |

The domains of hashes whose input did not change keep their `v1` or `v2`. The manifest's digest covers its version
byte, so it needed no new one.

Submissions, item ids and receipts are unchanged, so programs that submit bids need only the new manifest.
