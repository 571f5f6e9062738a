# Near the deadline, `claim` first repeated another device's declarations

**Found** by a model on four node processes. One device had declared 300 lanes. Another had five more, and ran `claim` on 128 kbit/s with 9 s left. It uploaded 332 kB of duplicates, and its five declarations were late.
The [fix for paused nodes](bug-paused-nodes-made-claims-late.md) introduced it.

**Cause.** In the last 15 s the nodes' lists got no time, and only they show what is declared already.

**Fix.** With more than 32 undeclared bids, the lists get an eighth of the time left, up to 1.9 s.

**Cost.** Such an upload can start that much later.

**Test.** `lists_precede_a_large_upload_briefly_near_the_deadline` checks the timeout. The model's script showed the fix on node processes.
