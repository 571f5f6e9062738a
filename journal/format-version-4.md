# Format version 4

**Problem.** An archive [without its hold](bug-deleted-hold-passes-the-audit.md) was a valid archive, and [a false award](bug-undetected-false-awards.md) a valid notice.
Only the manifest can tell a verifier to expect more. The method is that of [version 3](format-version-3.md).

| Question | Options | Chosen |
|---|---|---|
| What is certified? | The whole transcript; a list in log order, as a new entry; two sets | The sets of adopted proposals and held closes. A verifier gets them from the records that it has, so the archive needs no new entry. It could not check the log's order. |
| Where? | Mixed into the seed or the shares' context, with no new encoding; a field | A field. The others cover no cancelled round, and a deleted hold would be reported as invalid shares. |
| How is it encoded? | A second statement type; a prefix | A prefix that no round's number equals, since stored summaries are decoded without their manifest. A cancelled round gets a new variant. |
| Do all firms upgrade together, as before? | Raise the peer protocol too; keep it | Keep it. This release stops the loss of stored data, and that should not wait for 40,000 carriers. |
| Do nodes still open version 3? | Never; always; until a version 4 round has ended | The last. With "never", no round opens while 8 to 13 nodes have upgraded. With "always", a dishonest exchange could evade the win proof in any week. |

A round that is cancelled before it has a manifest has no version, no hold and no other adopted proposal, so it keeps `Cancelled`. Deleting the manifest from another
round's archive does not imitate that, since its checkpoint has the new variant. An archive without keys keeps the version byte 3 unless its checkpoint has
events, so an upgraded node serves old ones unchanged.

**Costs.** Carriers and auditors must upgrade before the exchange does. A summary grows by 40 bytes. An exchange that never upgrades keeps both gaps, which the audit reports.

**Mixed versions,** on 4 node processes with 2 and with 3 upgraded, one run each. The commands of 0.3.0 ran a week through its awards. A version 4 round that was proposed too early
got no keys: old nodes dropped every connection that carried its manifest, and logged why. Once they had upgraded, that round ran through its awards, and the next version 3 manifest was declined.
