# An unanswered question blocked the carrier's other commands

**Found** by a model on four node processes. `claim --wait` on a terminal asked about a bid of another device, and nobody answered. `claim --confirm-recovered` in another shell exited with 3,
so the winning bid ended `not_claimed`. Next week's `submit` failed too.

**Cause.** `claim` kept the lock of the carrier's directory during its question. So did `prepare`, when it asked about a sheet of another round.

**Fix.** Both ask without the lock, and read the saved bids again afterwards. A yes confirms only the lanes and prices that were shown.

**Regression.** Another model confirmed the bid by a sheet during the question, and answered no. The command exited with 0 and had not declared it. It now declares whatever is confirmed by then.

**Test.** `unanswered_question_blocks_no_other_command`.
