# Review of the cryptography and of the replica's trust in its inputs

This is a model's review, made in under an hour by a model that wrote none of the code. **It is not an
outside audit,** and it contains no security proof. The method was reading, algebra on paper, and a test
for most findings.

**Result:** no flaw was found in the proofs, in key generation's cryptography or in decryption. There were
nine findings, nearly all in the replica around them. Four let 6 or fewer malicious nodes keep a round from
finishing, and none gave a wrong total.

## Sources

| Source | What could be opened |
|---|---|
| Groth and Kohlweiss 2015 | The abstract and the first lines. Not the protocol or its proof |
| Bootle et al. 2015 | The abstract and part of the introduction |
| Gennaro, Jarecki, Krawczyk and Rabin 1999 | The abstract: an active attacker can bias the key |
| Bellare, Boldyreva and Staddon 2003 | The abstract: ElGamal allows randomness reuse |
| Kurosawa 2002 | Nothing |
| Firo's `src/libspark/grootle.cpp` | The prover, and the verifier up to its weights |
| Malachite 0.8.2 | The handlers of votes, proposals and certificates; parts of the others |
| rustls 0.23.49 | The raw public key check, and the defaults for client authentication and tickets |

So the proofs were **not compared with the papers' protocols.** They were derived again and compared with
one implementation. Libspark's digit commitments are the same as ours, merged form included: `A` commits to
`(a, −a²)` and `B` to `(σ, a(1 − 2σ))`, and each digit's first response is derived. It differs in having
one radix, and in proving a commitment to zero in a list where we prove an ElGamal plaintext.

## What held

**One-of-many proof.** Two challenges open `A` and `B`, so `f = σ·x + a`. A third makes `f·(x − f)` linear
in `x`, and its `x²` coefficient is `σ(1 − σ)`, so every `σ` is a bit. A digit's responses sum to `x`, so it
has one set bit. Then `value` is a polynomial of degree `d` with leading coefficient `v_s`, and `d + 1`
challenges give one `r` with `R = r·G` and `C = r·H + v_s·G`. Nothing here uses the secrecy of `H`'s key.

**Folding.** `R` fixes `r`, and so every `μ_j`, before `ρ` is hashed. For an invalid plaintext,
`Σ ρ_j·μ_j = v_s` is a non-trivial linear equation in `ρ` for each of the at most 280 slots, so it holds with
probability below 2^−119. The last digit's unused slots have the value 0, which is a valid bid.

**Zero knowledge.** `B` is a hiding commitment, the responses are uniform, and the equations determine
`A`, `R_0` and `E_0`. The other `(R_i, E_i)` are fresh ElGamal ciphertexts, so the bid proof is zero
knowledge under DDH, not perfectly. The claim proof has one digit and no such pair.

**Claim.** For a valid bid the folded plaintext is `b^t` below element `g`, `−b^t` in it and 0 above it or
for "no". The list has no 0 and no losing `−b^t`, and its filler 1 is a winning value. Node and auditor both
check that the claim's bid is the counted one.

**Batches.** Each of a bid's three equations has its own 128-bit weight, from a generator that is seeded
afresh for each job, in both stages. A claim's weights hash the whole proof. The `α·β` folding of decryption
shares is a degree-2 polynomial in coefficients that hash the shares.

**Transcripts.** Every item has a length prefix, and every statement field is hashed before its challenge.
No `tally v1` context string has two uses across the crates. TLS and the protocol share the identity key,
but sign messages of different lengths.

**Key generation and repair.** The proof of knowledge covers the ephemeral key, so a complaint opens only
what its dealer knew. 14 dealers include an honest one. A repair by 14 helpers has two honest ones even
against 13 malicious nodes. Those know both helpers' mask shares as affine functions of one unknown `s`, so
the mask needs `s²·G` from `s·G`, which is as hard as CDH. The key's bias is stated in the specification.

**Constant time,** by reading only: no branch or index in the provers depends on a step, nonce or share.
The kernel gets only public values, and verifier weights that are never used again.

**Kernel.** Decoding follows RFC 9496's rejections, the addition law is complete, and the limb and
window bounds in the comments are right. Its `unsafe` code dereferences no pointer. The constants, the
addition chains and the portable backend were not checked; the differential tests cover them.

**Drafted shares.** A draft is dropped in the same poll as the accepted set grows, a stale job's output is
recognised by its set digest, and nothing leaves before the closed set's digest is synced. A total that is
reconciled twice, or during a late verification, still holds exactly the accepted bids.

**Archives.** No record that the ledger archives breaks one of the auditor's stricter rules, so a malicious
node cannot make an honest archive fail.

**Malachite** compares thresholds strictly, drops votes and proposals more than 10 views ahead except in a
replay, and caps proposals and conflicting votes. It trusts the host for certificates, and `is_authentic`
checks them. **rustls** makes client authentication mandatory by default, and no tickets are issued.
**redb** is not in `Cargo.lock`. **Files:** every creation and rename is followed by a sync of the
directory, and a failed sync stops the node. [A later review](file-system-assumptions.md) checked that against
manuals and file system source.

## Findings

| # | Attacker | Attack | Fix |
|---|---|---|---|
| 1 | Malicious nodes | Just before the deadline, give each honest node 8,192 batches that no other will store. Its acknowledgements of unknown batches are then ignored everywhere. A batch that 8 nodes wait for never gets 14 acknowledgements, and **the set never closes** | A peer's oldest acknowledgement gives way to its newest |
| 2 | 6 nodes | Log a dealing that cheats 7 honest nodes after the candidate set is formed, then void that set with a staged complaint just before the confirmation timeout. The new set takes in the unopened dealing, and 14 confirmations can overtake the complaints. **8 honest nodes hold the key,** too few to decrypt or repair | A disqualification admits no late dealing while a quorum of dealers remains |
| 3 | One node | Flood tiny records. They are ordered first, so **no bid is ordered** until 64 GiB are spent | 4,096 records per signer. A node relays at most 256 proposals, so that the exchange cannot use up its records |
| 4 | Malicious nodes | Give junk to one honest node. The others fetch it from there and charge that node's quota, which then **blocks its own bids and seal** | Records count against their signer. Fetched and sent bids have separate quotas |
| 5 | One carrier | The quota counted items of up to 4 MB: by the defaults, over 30 GB on every disk, sent through honest nodes | An oversized item counts by its bytes |
| 6 | Anyone | In the claim period, query a claim's id as a bid. 7 honest nodes sign `late`, and that verified as evidence against a claim that is then accepted | A refusal names the kind of item |
| 7 | One node | An 18-byte `GetCommit` made the replica's thread copy up to 256 blocks, 128 times a poll | Replies to each peer are paced |
| 8 | A node and a carrier | Items of about 12 bytes each leave an outcome in memory | An item costs at least 1 KiB of quota |
| 9 | Whoever reads 14 nodes' memory | Shares of a dropped draft outlived the erasure in freed memory; with the published shares they decrypt the difference of two sets. Hashers kept Diffie-Hellman points | Both are wiped on drop |

The tests of 1, 3 and 7 in `tally-replica/tests/replica/floods.rs`, and of 5 in
`tally-node/tests/node/rounds.rs`, fail without their fixes. Those of 2, 4, 6 and 8 were run only with them,
and 9 has none. Each test checks the mechanism; no attack was staged on a whole committee.

**A wrong first fix.** The limit of finding 3 alone made finding 4 permanent. Junk that only some nodes
still had room for would never get 7 acknowledgements, so its charge on the honest relayer would never be
released. Asking what the new limit let an attacker do is how finding 4 came to be fixed, not just noted.

The threat model overstated in several places, now corrected: the bound on what a peer can make a node
store, what erasure reaches, that two commit certificates always identify the nodes behind a fork, and that
only a carrier's own claim says anything about its bid.

## What remains

- Malicious nodes can still exhaust disk and memory, and slow the rest; the
  [threat model](../docs/threat-model.md#denial-of-service) says how. A bound for the whole committee
  needs batches that name their origin, and blocks that are not all kept in memory.
- Resending another node's batch for a client still counts against the resender's own quota, and all
  peers' fetches share one read queue.
- Key generation has one attempt. If a disqualification leaves fewer than 14 dealers, a late dealing joins
  without a new timeout; that takes at least two absent honest dealers.
- Bid secrecy with decryption needs the proof to be non-malleable and extractable for many bids at once.
  Fiat-Shamir gives that only by rewinding or in an idealised group model. This is common in deployed
  systems, and it is the first thing for an outside audit to examine, together with the biased key.
- A bid's randomness comes straight from the generator, unlike the nodes' proof nonces.
- No timing was measured and no compiled code was inspected. The client's failover and storage, the
  browser page, the admin API and the HTTP server's limits were not read.

## Second review: the changes since 0.1.0

Another model, which wrote none of the code, read the speed work on the kernel, the hashing and the peer
connections. **This too is no outside audit.** It opened the source of blake3 1.8.9, rustls 0.23.49 and
zeroize 1.9.2, and mimalloc's options and raw system calls.

**Result:** no wrong verdict and no new leak. One gap in erasure, which 0.1.0 had too, was found and fixed.

### What held

| Change | Check |
|---|---|
| Powers in radix 2^52 | Every column was derived again. Column 5 of a square is below 6.125 · 2^52, and the fold by 608 allows 6.73 · 2^52. A product's column 5 can exceed that, and is carried first. The chain gives 2^252 − 3, and the inverse 8 times that plus 3. |
| Scalar products | The fold needs a product below 1.5 · 2^379. A factor of at most ℓ/2 times 128 bits, and the second step of a full product, both reach just over 2^379. A `ProductSum` has 131 spare bits. |
| Multiscalar multiplication | Two spare bits keep the biased scalar in the windows. 16,384 terms fit the 16-bit counts. A lane past its last bucket adds to a running sum that is no longer used. Carriers can influence some digits, but can only cause one queued addition per bucket and lane. |
| Batch weights | A bid still gets three 128-bit weights from its job's generator, after its bytes are fixed. The shared coefficients of each range in the search are now summed from the same weights. |
| Variable time | No price, nonce or share reaches `PublicScalar`, the parallel hasher or the kernel's thread-local buffers. Those keep public points and the digits of used weights. |
| Parallel BLAKE3 | It assumes that `hash_many` takes any positive number of whole blocks, with the start flags on the first and the end flags on the last. The crate calls it with only 1 or 16, but asserts no more than a positive multiple. The version is pinned exactly, in the published manifests too. |
| Cached keys | The cache maps the key's bytes to what the uncached path decodes from them, so non-canonical keys hash the same. The ZIP 215 cases run through both paths. |
| Duplex connections | Each end pins the other's key, and the acceptor writes no frame before the handshake is complete. rustls refuses an ALPN name that the client did not offer, and the server picks in its own order. A missing name passes rustls, and both ends here refuse it. The names are in the signed transcript, so only the peer can choose the one-way mode, which has the same authentication and limits. |

The tests of the parallel hasher ran only on the machine's widest backend, and up to 100,000 bytes, although
nodes with different processors must agree on ids of up to 4 MiB. They now cover the portable, SSE2, SSE4.1 and
AVX2 backends and each tree depth, but not NEON. No test had a false *server*, whose frames a dialler now
accepts, or fixed the ALPN name of 0.1.0. All the new tests passed at once.

### A rolling upgrade

Four processes with threshold 3 started on 0.1.0, with its configuration files. During one round each was killed
and restarted on the new build, and node 1 also went back to 0.1.0 on the new build's directories. All 24 links
were up within 0.4 s of each restart. A bid from the 0.1.0 command after each step was counted, and both versions
audited the archives of that round and the next. That is one run.

### Finding 10: a transport key outlived its erasure

mimalloc keeps freed pages, so the question was whether any secret is freed without being wiped. Reading found
none. In the run above, the writable memory of each node was therefore searched for its transport key and its
66 key shares, a second after the result.

| When | Key shares | Transport key |
|---|---|---|
| Before the result, one node, as a control | 1 copy of each, on the heap | 5 copies after a restart and 1 without, in a 2 MiB mapping: a thread's stack |
| After it, 4 nodes restarted during the round | None | **4 copies on 2 of the nodes** |
| After it, 4 nodes that were not restarted | None | None |

**Wrong guess:** the heap was clean, and the allocator had nothing to do with it. The key was stored inline, so
decoding it and each move of the new replica left a copy on the stack of a thread that outlives the round. The
dealings are public, so that key is worth the node's shares for ever. The threat model excludes stack copies, but
one would not expect them to last.

The key is now on the heap, and 64 KiB of stack are wiped after it is generated, decoded or encoded, which includes
the erasure. A test that reads its own stack found 7 copies after loading, and now finds none. The search of
running nodes was not repeated after the fix.

### What remains

- The search finds only exact encodings, not a scalar's limbs or digits.
- Finding 9 wiped the encodings of a dropped draft. The points behind them, and the temporary values of
  `double_and_compress_batch`, are freed without wiping, one lane's worth at a time. The threat model now says so.
- A repair's transport key is still stored inline. What it opens is sent only over TLS, and is never published.
