# A rolling restart adopted a proposal that every node had declined

**Found** by two models, testing the lifecycle and the operators' runbooks. An extension to just over 14 days ahead was declined.
Once that time was within the policy's 14 days, each restarted node approved it, and the close moved by two weeks. A declined
`create` opened a round in the same way.

**Cause.** A node kept its review only in memory. After a start it skipped the proposals that it had approved in the log, but judged
the declined ones again, by the current time and policy.

**Fix.** Before it consults the policy, a node looks for its own `Decline`: in the log, and among its stored records that are not
ordered yet. With one, only the operator can approve, and nobody if the reason was that the close had passed.

**Cost.** Widening the policy and restarting no longer approves a declined proposal. That takes `tally node approve`.

**Test.** `declined_proposal_stays_declined_after_restarts_until_operators_approve_it`. It widens the policy instead of waiting.
