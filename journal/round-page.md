# A round page that tells the truth

## Problem

With 5 of 7 nodes down across the close, the page said "Bidding is open" at 0:00:00 and "Check your
connection". It showed only what a weak quorum had established, and had one word for every failure to
establish it. The safe rule for *acting* on a status was being used for *describing* one.

## Choices

`Watch::status` still decides nothing without a weak quorum. `Watch::get_outlook` is for display, and is
tested in Rust; the page only picks the sentence.

| Question | Options | Choice |
|---|---|---|
| The phase when no node confirms the close | Keep the last confirmed one; end bidding by the clock | The clock, unless the answering nodes report an extension. A crowd takes tens of seconds to confirm one, and the price table must not vanish meanwhile. |
| A page opened during an outage | Show nothing; believe any node; take the least advanced report | The last, with a warning, and never a cancellation. Terms and results verify themselves, so one node can only make the page look out of date. |
| Whose fault is it? | Always the connection; always the committee | Ask the nodes that answer whom they hear. If none answers, the page cannot know, and says so. |
| Recovering nodes | Infer them from block heights; pass on the heartbeat's flag | The flag. A lag in heights is normal under load. |
| An ended round's close and cancellation | In every status; the archive; a small document | `ending`. A status would carry 100 unsigned reasons per poll, and one node could write its own. The archive is far too large. The checkpoint already names the cancellation's digest, and the seals name the close, so nothing new is signed or stored, and version 1 rounds have it too. |
| "Shortfall" | Rename it; add the lanes that did not clear | "Unfilled", with both parts in a sentence |
| "Refused" | Count late bids; say that they are left out | Say so. Only its entry node sees a late bid, and a resend reaches several. |
| Tablets | A second layout for the results; the phone's layout up to 960 px | The phone's. We built the first, and then a check at 740 px found the same fault in the price table. |

## What the real old page found

A test that runs the page of version 0.1.0, upgrades the nodes and opens the same browser profile failed at
once. Keys and bids opened, but a version 1 round showed no result, because the page waited for an overview
that such a round lacks, and its awards would have named nobody, because the roster was no longer loaded.
Every other browser test creates its rounds with the current build, so none could see it.
