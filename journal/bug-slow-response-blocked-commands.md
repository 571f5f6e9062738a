# One slow node blocked commands, or made bids late

**Found.** A model found it while testing the commands on node processes. A status at one byte per 5 s hung `exchange award`,
`tally status` and three other commands. Terms at 10 bytes/s made `submit` late with 15 s left.

**Cause.** Timeouts covered the headers and the gaps between bytes, but not the whole body. A download tried a second node
only after 10 s, and never gave up its only source.

**Fix.** A status or an error must end 10 s after its headers. A download tries other nodes after 1 s with under 8 kB. It
gives a node up below 500 bytes/s, or after 40 s if the others do not have the document.

**Test.** `status_that_never_ends_does_not_block_a_command`, and `watch::slow_nodes` in tally-client.
