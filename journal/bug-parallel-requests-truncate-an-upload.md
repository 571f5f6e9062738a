# Parallel requests let fewer bids of a truncated upload count

**Open.** A model found it on node processes. The fix for [proxies](bug-pipeline-behind-a-proxy.md) introduced it.

**How it showed.** Of uploads that started in the last 3 s and could not finish, 12 to 40% fewer bids counted than with `08fd9ab`. At 2 Mbit/s with 2.9 s left, 132 of 3,000 bids counted, but 199 of 300.

**Cause, from reading the code.** `Pipeline::start_uploads` derives `stream_count` from all queued bytes. The requests share the uplink, so each has an incomplete submission at the close.

**Fix to try.** Derive `stream_count` from what the uplink can carry in the time left. It was not attempted.

**Expected failure:** `known_issue_larger_truncated_upload_has_fewer_accepted_bids` in the client's model. It interleaves the requests' frames evenly, and overstates the loss: no bid of the larger upload counts.
