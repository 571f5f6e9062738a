# A client's own copies made its upload late

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** With five paused and two slow nodes, 447 to 680 of 4,001 bids were late that were sent on 1 Mbit/s in the last 1.2 s.

**Cause.** In the last second, a stalled upload was repeated at up to five nodes without asking or cancelling, and all copies shared the uplink.

**Fix.** A copy goes only to a node that has answered, except in the last 0.2 s and two round trips, and cancels the upload that it replaces. Cancelling does not take back bytes in the socket's buffer, though. So a small upload of the last 1.5 s is copied when half of its time is left: if two copies fit at all, the second still does, and otherwise a distant node gets the first undisturbed.

**Cost.** Such a copy starts up to 0.5 s later, so a second failure is less likely to be made up for.

**Test.** `stalled_upload_of_the_last_second_is_copied_only_to_a_node_that_answers` in the client's model.

**Still open.** If the time left does not hold two copies, an upload whose first node is paused loses bids: on 1 Mbit/s, 20 bids need 1.2 s. Its bytes cross the uplink before the pause can show.
Waiting for a heartbeat first would cost every client a round trip, and a busy node's clients its whole delay, which is what [pipelining](pipelined-uploads.md) removed. It was not built.
The expected failure is `known_issue_paused_first_node_makes_an_upload_of_the_last_second_late`.
