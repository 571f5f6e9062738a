# Requests without a key took gigabytes outside the budget

**Found by** a model that tested the API's limits.

| Traffic from one address | Resident memory before | After |
|---|---|---|
| Five unsigned proposals of 48 MiB, with 12.6 million empty detail names | Peak of 1,821 to 2,230 MiB | Peak of 316 MiB |
| 4,000 connections with 65,000 bytes of an unfinished header | Growth of 570 MiB | Growth of 332 MiB |

The figures after the fix are one run each, on four node processes.

**Causes.** A proposal was decoded, and encoded again, before its signature was checked, and the manifest's lists had no
bound. An empty string has 4 bytes on the wire and 24 in memory. Nothing was charged for a request before its head was complete.

**Fix.**

- The signature is checked on the bytes as they arrived, and the address pays for that time. A body of up to 64 KiB is
  still decoded, so that it gets `malformed` where that is the cause.
- Decoding bounds a manifest's details, lanes and carriers. That also protects peers and clients from a node.
- The socket charges twice the bytes that no handler has got yet, from 16 KiB up to 64 KiB. That covers TLS handshakes too. An HTTP/1
  connection keeps the buffer that a large head has enlarged, so it keeps the charge.
- The HTTP parser gets less than 16 KiB at a time, so that a body never enlarges its buffer.

**Failed attempts,** both found by a model that tested the first fix:

- It kept the charge of every enlarged HTTP/1 buffer, and ordinary uploads enlarged them too. 4,095 idle connections of honest clients then
  filled the budget, and the next uploader was the largest user and got `overloaded`. The limit on reads replaced that.
- The [wait for loads](bug-ended-rounds-bypass-the-processor-share.md) came before the body of `POST notices` was read, so HTTP/2 buffered 16 MiB a
  connection uncharged. That handler now reserves the stream's window while it waits.

**Rejected.** A limit of 16 KiB for HTTP/1 headers is simpler, but 64 KiB is documented. A fixed charge for each connection
would need 1 GiB at the default `max_connections`.

**Also fixed.** A ping every 2 s kept a stalled HTTP/2 body open, since every read counted as progress. Now a part of a body, or a read
of 1 KiB, does.

**Cost.** A large unparsable proposal gets `bad_signature` instead of `malformed`. Both are final.

**Tests:** `large_proposal_is_not_decoded_before_its_signature_is_checked`,
`idle_connection_holds_no_budget_after_an_upload`, `large_request_head_is_charged_until_its_connection_closes` and `pings_do_not_keep_a_stalled_body_open` in `tally-node`;
`lists_beyond_their_limits_are_not_decoded` in `tally-protocol`.
