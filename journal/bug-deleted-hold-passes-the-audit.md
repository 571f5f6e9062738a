# Both verifiers pass an archive whose outage hold was deleted

**Open.** **Found** by a model, testing the exchange's commands. Deleting an archive's `Hold` records needs no key, and the audit then
reports no hold. Without the `Release` and its approvals it reports that the hold expired. The result is unaffected, but a hold is the archive's
evidence that bids may have been lost.

**Cause.** No certificate covers those records, so the verifiers infer from their absence. By the same reading, an extension before the last can be deleted.

**Why format 3 has no fix.** The shortened archive is, byte for byte, the valid archive of the same round without the hold. No verifier can
refuse one and accept the other. A further signed record would not help, since it could be deleted too, and existing archives lack it.
The manifest's version is what could tell a verifier to expect one.

**Proposed format 4.**

1. The ledger keeps a list of events in log order: `Adopted(digest)` for each proposal, and `Held(close_time)` when it decides a hold. The list ends
   when the set of bids closes, or at the proposal that ends the round.
2. `ResultSummary` and the conclusions of a cancelled round get its hash. The log alone determines it, so a cancelled round's checkpoint can still be signed
   before its execution ends. In the result, it also covers an archive without a checkpoint.
3. The archive gets the list as an entry. A verifier requires exactly its proposals, and 8 `Hold` records for exactly its holds.
4. For formats 1 to 3, the report lists the completeness of `holds` under `trusted`.

It changes signed statements, so all nodes and clients would have to upgrade together. That is why it was not built.

**Tests,** expected to fail: `known_issue_archive_without_its_hold_records_fails`, in Rust and in Python.
