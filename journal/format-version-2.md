# Format version 2

**Problem.** Lane details, the outage hold, private awards, dated seals and a roster commitment all change
signed bytes, and everything that 0.1.0 stored must still open. Signatures cover encodings, so a stored value
cannot be migrated: it has to hash as it did.

| Option | Cost | Verdict |
|---|---|---|
| Raise the version byte of every value, and keep a module of version 1 types | A second `Record`, `Proposal`, `Entry`, `ArchivePlan` and `Checkpoint`, and a second path through the audit. Submissions and receipts, which do not change, would stop working for existing programs. | Not built |
| Pass the version to every decoder | Borsh has no context, and a manifest sits four types deep in an archive entry. | Not built |
| Make version 2 a superset | New enum variants are appended. The manifest, the only struct that grows, names its own version. | Chosen |

A version 1 manifest starts with its title's length, at most 200, so the prefix `TLM\x02` cannot be mistaken for
one. One in-memory `Manifest` holds both, remembers its `format`, and is written as it was read. That field, which
the keys' certificate covers, selects every rule of the round. The archive's magic byte selects nothing, since
nobody signs it. It is there so that an old auditor fails with a clear message.

The compatibility code is one file, `manifest/format.rs`, and one `match` each in the manifest's digest and in the
hash of the lane results. The 0.1.0 fixtures passed unchanged on the first run.

**The roster.** A separate type for a round without its roster would have doubled every function that takes a
`VerifiedRound`. `Roster` is an enum instead, and the digest is always that of the omitted form. The trap is that two
manifests now share a digest. So validation refuses an omitted roster, and the audit, which compared digests,
compares the manifests.

**The result.** The first plan was one Merkle tree over the lanes, with a carrier asking for its 20. That is about
29 kB of curves and paths, differs for every carrier so that nothing caches it, and does not serve the round page,
which shows every lane. A summary that repeats each lane's curve hash has 96 kB that do not compress. So the
certificate covers the list of summaries, 16 bytes a lane, and one root over the curves.
