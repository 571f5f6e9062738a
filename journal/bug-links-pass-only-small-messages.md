# Links that pass heartbeats but no batches lose bids without a hold

**Open.** A model found it on 21 node processes. `08fd9ab` has it too.

**How it showed.** From 20 s before the close to 40 s after it, every peer connection stalled at its first write of over 1,400 bytes, as in a path MTU black hole. All 200 bids of that time were lost.

**Cause.** Connections are established again at once, so heartbeats show a quorum, and the drain times out. The fix for [lost bulk connections](bug-lost-bulk-channel-counts-as-connected.md) does not apply.

**Fixes considered, and not built.** A bulk connection that has timed out could count as down until it carries a large frame. But an idle link carries none after an ordinary split, which would cause false holds.
That needs padded keepalives, which earlier releases reject as invalid. An unlimited drain while 13 origins' batches are missing would never end if they had lost those in a power failure.

**Expected failure:** `known_issue_links_that_pass_only_small_messages_lose_bids` in `tally-sim`.
