# A client waited at a cut-off node that lacked its declarations

**Found by** a model, on four node processes, also on `41c5dbf`. One node was cut off, and the others were killed during the uploads and returned with 15 s of the claim period left. One or two of 16 carriers lost declarations.

**Cause.** After a failed upload that a node had acknowledged, the client only asks. It waited at the cut-off node, which answered `missing` and admitted nothing, and asked the others only every 32 s.

**Fix.** Unless some node holds the submission, a client does not wait at an isolated node that lacks it and admits nothing.

**Cost.** If all nodes are isolated after the deadline, such a client keeps asking them in turn, within its budget, as it does when they are down.

**Test.** `cut_off_node_without_the_submission_does_not_delay_its_upload` in `tally-client`.
