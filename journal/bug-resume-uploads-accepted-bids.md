# A resumed submit uploaded the accepted bids first

A model found it while testing the carrier's command against node processes, on `08fd9ab`.

**How it showed.** After Ctrl-C at 85% of 500 bids on 1 Mbit/s, the other 73 were late with 9.7 s left.

**Cause.** Verdicts are saved only at the end, and a resumed transfer began with the first lane.

**Fix.** A resumed transfer asks for eight submissions at a time, with one id each, and uploads from the first that the node lacks. That also covers a crash, and the page.
The first version asked for all ids at once. Another model showed that those queries stalled each other on a slow uplink and spread to all nodes: 165 to 869 of 3,000 bids were late on 1 Mbit/s.

**Cost.** One round trip for each eight delivered submissions before a resumed upload.

**Test.** `resumed_transfer_uploads_only_what_is_missing` and `queries_of_a_resumed_transfer_leave_a_slow_uplink_to_the_bids` in the client's model.
