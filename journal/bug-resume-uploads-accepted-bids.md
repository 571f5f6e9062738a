# A resumed submit uploaded the accepted bids first

A model found it while testing the carrier's command against node processes, on `08fd9ab`.

**How it showed.** After Ctrl-C at 85% of 500 bids on 1 Mbit/s, the other 73 were late with 9.7 s left.

**Cause.** Verdicts are saved only at the end, and a resumed transfer began with the first lane.

**Fix.** A resumed transfer asks for every submission, and uploads those that the node lacks. That also covers a crash, and the page.

**Cost.** One round trip before a resumed upload.

**Test.** `resumed_transfer_uploads_only_what_is_missing` in the client's model.
