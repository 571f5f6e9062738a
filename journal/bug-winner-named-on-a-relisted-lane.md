# `round awards --archive` named winners on a re-listed lane

**Found** by a model, testing the exchange's commands. The table said `awarded` for carriers that the exchange had
awarded nothing. Only a message on standard error qualified it.

**Cause.** An archive ends before the exchange decides, and the table assumed that it re-lists nothing. The public counts, and the table
before the awards are posted, made the same assumption.

**Fix.** Without the exchange's statement, an award on a lane that is or may be short has the status `provisional`.

**Cost.** A program that reads such a table must handle that status. Tables of posted awards are unchanged.

**Test.** `short_lane_is_relisted_whole_with_a_proof_that_its_bidders_check`.
