# A batch with a damaged origin signature was refused for good

A model found it on four node processes. No release had this bug.

**How it showed.** One bit of a stored batch's origin signature was changed. Once that was the only live copy, peers fetched it in a loop, and the round had no result until another holder returned.

**Cause.** The signature is outside the batch's id, which is all that a node checks on its disk. Peers required the signature even of an ordered batch.

**Fix.** The signature is checked only for a batch that is neither weakly certified nor ordered. Otherwise an honest node has checked it, and the id fixes the origin and the content.
A damaged copy without such a certificate needed [another fix](bug-damaged-origin-signature-loses-bids.md).

**Test.** `certified_batch_is_stored_with_a_damaged_origin_signature`.
