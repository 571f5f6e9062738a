# Both verifiers passed an archive whose outage hold was deleted

**Found** by a model, testing the exchange's commands. Deleting an archive's `Hold` records needs no key, and the audit then
reports no hold. Without the `Release` and its approvals it reports that the hold expired. The result is unaffected, but a hold is the archive's
evidence that bids may have been lost.

**Cause.** No certificate covers those records, so the verifiers infer from their absence. By the same reading, an extension before the last can be deleted.

**Why format 3 has no fix.** The shortened archive is, byte for byte, the valid archive of the same round without the hold. No verifier can
refuse one and accept the other. A further signed record would not help, since it could be deleted too, and existing archives lack it.
The manifest's version is what could tell a verifier to expect one.

**Fix.** In [format version 4](format-version-4.md), the result and a cancelled round's checkpoint have the hash of the adopted proposals and the held closes.
Both verifiers recompute it from the archive's records, so a deleted or added one fails. For older rounds they say that no certificate covers the holds.

**Tests.** `result_certifies_every_hold_and_proposal` and its neighbours, and `remove_holds` and its neighbours, which run on both verifiers. `known_issue_hold_is_deleted_from_a_version_3_archive` is the expected failure.
