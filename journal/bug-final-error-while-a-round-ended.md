# A node answered `round_ended` for accepted items while it ended a round

**Found.** A model found it while querying node processes every 10 ms across a round's end. Every node gave that final error for up to 50 ms, and the receipts afterwards.

**Cause.** The API checked whether the round had ended before it queued the request. The next round's replica then refused it.

**Fix.** In that case the error is the retryable `not_available`. That refusal of an earlier part no longer ends a pipelined request either.

**Test.** `query_at_the_end_of_a_round_gets_no_final_error`.
