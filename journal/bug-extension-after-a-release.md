# An extension was adopted after a release

A model found it on four node processes, in 3 of 4 runs, by starting `release` and `extend` together in a hold.

**How it showed.** Both exited with 0. `release` said that the totals were being decrypted, while bidding had reopened.

**Cause.** The log took an extension until the 14th seal, and nodes had approved both proposals while the round was held. A first fix only made `release` report `superseded` if it saw the extension in time.
By reading, the log also adopted a release after the hold had expired, and the audit then named the release as the hold's end.

**Fix.** From version 4, the log adopts no extension after a release, and no release after the hold's expiry. The loser is `expired`. A cancellation stays possible until the set is closed.
The look-ahead of a node that replays its log must agree, or that node would admit bids until a close that never takes effect. It now stops at a release.
A version that waited for every earlier record failed `restored_nodes_find_an_extension_in_the_log_of_one_peer`, so the look-ahead still goes by the records that have arrived.

**Not taken.** Nodes could each approve only one of the two. That needs no new rule of the log, but a 10/11 split of the approvals would then adopt neither.

**Limit.** A round of version 3 keeps the old rules, since nodes of 0.3.0 apply its log too: `known_issue_version_3_round_is_extended_after_its_release`, `known_issue_version_3_round_is_released_after_its_hold_has_expired`.

**Tests.** `only_the_first_of_a_release_and_an_extension_is_adopted`, `release_is_not_adopted_once_the_hold_has_expired`.
