# The browser page

A carrier should be able to bid with nothing installed, but whoever serves a page can change it to
read prices. The page therefore has to be one file that can be hashed, saved and opened from disk.
That constraint decided most of what follows.

All timings are from a shared 32-core machine at load averages of 125 to 540. They show large
differences and cannot resolve small ones.

## What is Rust and what is TypeScript

| Option | Verdict |
|---|---|
| A TypeScript client, with only the prover in WebAssembly | Not built. Price parsing, receipt checks and failover would exist twice, and could disagree on a final bid. |
| The whole interface in Rust | Not built. The script that touches prices would be unreadable in the file. |
| Rust decides; TypeScript fetches, stores and draws | Chosen. `Delivery` has no I/O, so its browser driver is about 40 lines. |

The module is 3.0 MB and the file 4.2 MB. It is not compressed: a compressor's version would become
an input of the hash, and a server can compress in transit. The script is not minified, so that it
can be read. The public view and the carrier's are one file, since they share the module and one
hash is easier to publish than two. The page writes the command's own key file and bid book; the
tests feed its book to `tally carrier verify --archive` and compare its exports byte for byte.

## A reproducible file

- The glue generator must match `wasm-bindgen` exactly. It is an example target over
  `wasm-bindgen-cli-support` behind a feature: one lock file pins both, `cargo test --workspace`
  does not compile it, and `cargo run` still finds a single binary.
- Panic locations put absolute paths into the module. After the first remapping, `strings` still
  showed 125 paths with the name of Cargo's registry directory, which differs with a mirror. Each
  such directory is now remapped. Two checkouts at different depths then gave the same SHA-256.
  Another machine has not been tried.
- Wrong guess: the CI fallback asked conda-forge for the installed Rust version. The channel had the
  1.95.0 compiler but not its wasm32 library, so the fallback pins 1.96.0.

## Storage

A database opened by `file:///a/x.html` was visible to `file:///b/y.html` in Chromium 156. Any HTML
attachment that a carrier opens could read a key or prices stored in the clear.

| Option | Verdict |
|---|---|
| A non-extractable WebCrypto key | No protection: the other file can use the key without extracting it. |
| Everything under a passphrase | A forgotten passphrase would lose the secrets that claims need. |
| The key under the passphrase, the bids under a key derived from the signing key | Chosen. The key backup recovers both. It costs a passphrase after each reload and about 0.2 s. |

The other file can still delete the records, and guess the passphrase offline. The saved bids can
be downloaded for the first reason.

Two tabs could each encrypt a bid for one lane, and the later save would erase the secret of the
bid that counts. Each write therefore compares a revision in its transaction, and a tab that loses
sends nothing. The first version undid only the "sent" marks after a failed save. Rereading it
showed that a proved claim stayed in memory, and a later click would have sent it even if the
carrier had deselected it because it reveals the price. A failed save now reverts to the saved bytes.

## Polling

Asking all 21 nodes every 2 s from 40,000 open pages would be 20,000 requests/s per node. The page
asks 7 nodes every 5 s, which is 2,700/s per node, and none while hidden. The first draft asked the
7 best-ranked nodes. Those are the ones heard last, so the same 7 would be asked again, and one of
them could hold back the phase, which is the 7th-highest value. The nodes are now asked in rotation.

## Speed

With 3,000 lanes the worst step was encryption: 10.4 s (worst 17.3 s) for 2,980 bids on 8 workers.
The lane lists were never slow, because only 25 rows are rendered.

CPU time per bid at 3 steps per element, with the module in Node.js 20, in five alternating runs:

| Build | Without fixed-base tables | With them | Building them |
|---|---|---|---|
| Default features | 17.6 ms (16.8 to 19.2) | 9.5 ms (7.9 to 9.7) | about 220 ms |
| `+simd128` | 11.7 ms (10.8 to 15.4) | 5.9 ms (5.9 to 8.3) | about 140 ms |

- SIMD by itself gains 1.5x to 1.6x, with no source change.
- The tables by themselves gain 1.8x to 2x, and repay their cost after about 25 bids. The library
  builds them after 200, which suits native code, and each worker counts alone: of a worker's 375
  bids, 200 ran without them. The page now requests them at once for a sheet of 160 bids or more.

Together they predict 2.3 s of CPU time per worker instead of 5.4 s. The page measured 8.5 s (worst
9.8 s) including the receipts, against 13.3 s for the two medians before. The load differed between
those runs, so the CPU times are the evidence and the wall times are not.

A wrong measurement on the way: encryption and receipts were timed as two steps, and receipts for
2,980 bids once came out at 5 ms. Time that passed between the two steps, or before the frame that
ended the first, was missing from the second. They are now one step.

Left as they are: the curves as xlsx take 5.5 s on a worker (CSV takes 1 s), and sending 2,980 bids
blocks the page once for 0.5 s.

## What the screenshots changed

- The header was 21 px too wide at 360 px. The tests now assert that no screen overflows.
- A sticky claim button appeared before, and covered, the warning that a claim reveals the price.
  It now follows the table.
- The plot kept its desktop coordinates after a resize, which made its labels unreadable.
- A lost quorum was reported twice, by the page and by the nodes.
- Awards and shortfall in one cell read as one number ("2 1 short").

The suite also passed once with the nodes behind TLS, with a test certificate. CI uses cleartext.

## Two lanes in WebAssembly

Sending a bid on every one of 3,000 lanes was again the slowest step. Encryption had moved from
curve25519-dalek's tables to the kernel's, which in WebAssembly ran one lane at a time. A `Simd128`
backend gives it two.

| CPU time per bid at 4 steps per element, Node.js 20, three alternating runs | Runs, ms |
|---|---|
| One lane | 7.55, 8.02, 8.24 |
| Two lanes | 5.67, 5.74, 5.82 |

Each figure is the last of three batches of 100 bids, on a loaded machine. The first bid takes 96 to 123 ms
instead of 68 to 101 ms, with compilation and tables. We had expected no gain, since WebAssembly lacks x86's
multiplication of each lane's low half and needs shuffles for it. But the constant-time scan of the table
is vector work too. Nearly half of what remains is the proof's arithmetic in curve25519-dalek.

The kernel's tests do not run in WebAssembly. Both builds gave the same ciphertext for each of the 256 steps,
and in the browser tests, real nodes verify and tally its bids.
