# Clients did not follow a successor while old nodes ran

**Found.** A model found it while testing the commands and the page on node processes. With 7 of 21 firms late, no carrier
could bid in the successor's round. Pages stayed at the leaving firm's node. With no old node left, `claim --round N --wait`
hung, and `submit` and `exchange award` gave false reasons.

**Cause.** The committee file was updated only if a command ended with `other_committee`. A weak quorum of old nodes gave a
valid status instead, and several callers discarded the error. The page did not look while its node reported a delay.

**Fix.** `Watch::may_be_replaced` holds if a node names another committee or an adopted successor, and no running round
contradicts it. The command then verifies the chains, and fails with `ClientError::Replaced` if the successor's nodes have a
status. The page searches for a node of the successor, and then downloads the chain.

**Alternatives.** Following at the certificate was rejected: until the operators restart, no node would answer for the new
file.

**Test.** `commands_follow_a_successor_while_a_weak_quorum_runs_the_old_committee`, and the first test of
`web/tests/succession.test.ts`.
