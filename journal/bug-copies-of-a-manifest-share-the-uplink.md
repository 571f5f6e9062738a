# `exchange create` never succeeded on a slow uplink

A model found it on seven node processes, in 2 of 2 runs: 40,000 carriers on 1 Mbit/s, where one upload takes 16 s.

**Cause.** Every 3 s the client started another copy, for the next node. The copies shared the link, and none ended within the fixed timeout of 60 s.

**Fix.** A proposal of over 64 KiB goes to one node at a time, and each further node gets twice as long. The timeout grows with the size.

**Cost.** The same run now succeeds, but still uploads 10 MB for a manifest of 2 MB.

**Test.** `manifest_is_uploaded_to_one_node_at_a_time`.
