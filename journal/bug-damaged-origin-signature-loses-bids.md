# A damaged origin signature was not noticed, and lost timely bids

A model noted it with [an earlier fix](bug-damaged-origin-signature-blocks-a-batch.md), and another showed the loss on four node processes. No release had this bug.

**How it showed.** One node alone stored five bids in one batch, and stopped. One bit of that batch's origin signature was changed. All nodes then ran for 30 s before the close. None of the bids counted, and the node logged nothing. Without the change, all five did.

**Cause.** A read checks the batch's id, which does not cover the signature. Peers refuse a batch with a wrong signature until it has a weak certificate, which this one could not get.

**Fix.** The node checks the signature whenever it sends a stored batch, and in its background read after a start, and logs the damage. It signs an own batch again: the intact id shows that it is the origin.

**Rejected.** Treating the batch as unreadable. That discards the only copy here, and would undo the earlier fix for the last copy of an ordered batch.

**Limit.** A copy of another node's batch keeps its damaged signature. Peers take the batch from its origin, or from anyone once it has a weak certificate. No archive has these signatures.

**Cost.** One signature check for each stored batch with an origin that is sent to a peer.

**Test.** `own_batch_with_a_damaged_origin_signature_is_signed_again` in `tally-node`.
