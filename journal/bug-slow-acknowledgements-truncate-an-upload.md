# Slow acknowledgements truncated a long upload

A model found it while testing node processes, on `08fd9ab`.

**How it showed.** With 700 ms more round trip, 1,122 of 3,000 bids were late that needed 4.7 s and had 7 s.

**Cause.** The window held half a second at the measured rate, so it never grew if acknowledgements took longer.

**Fix.** The client times the first heartbeat of its node, ahead of the uploads, and again while the window stays small. An upload that would need over half of the time left sizes its window by that time, and opens it eightfold if latency took most of the first flight. It also ignores a `missing` that was asked for before the holder had the bytes.
The first attempt grew the window until the rate stopped rising. It passed in the model and lost 1,449 bids on processes: concurrent streams interleave, so single samples of the rate varied by a factor of two.

**Cost.** With slow replies, an upload that cannot fit has more unfinished submissions at the close.

**Test.** `slow_acknowledgements_do_not_truncate_a_long_upload` in the client's model.
