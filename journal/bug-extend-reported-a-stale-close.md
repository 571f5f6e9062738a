# `exchange extend` confirmed a close that was not the round's

**Found** by a model, testing the exchange's commands: extend to T1, to a later T2, and to T1 again. The third command exited with 0 and
said that the round closed at T1.

**Cause.** The third proposal has the digest of the first, which is adopted, and the command printed the time that it had requested.
A repeated `create` had the same mistake: it printed the manifest's close after an extension, and "takes bids" after the close.

**Fix.** A command reads the close back from a weak quorum of the nodes that have adopted its proposal. If a later extension or a
cancellation has undone the proposal, the decision is `superseded`, with exit code 1 and the real close. `create` prints the real close and phase.
The check is in the client, so it also works with nodes that are not upgraded.

**Test.** `repeated_commands_report_the_close_that_the_round_has`.
