# Carrier commands omitted five facts

**Found.** A model found these while testing the commands on node processes.

| Fault | Cause | Fix |
|---|---|---|
| A new sheet silently dropped the confirmed prices of an interrupted `submit` | Only encrypted bids were counted as discarded | They are counted too |
| After the round, `status` showed a bid on a withdrawn lane as plainly accepted | Only a running round's withdrawals were read | It reads them from the result |
| Without a quorum, `awards` and `claim` named a claim deadline in the past | A suspension moves it only afterwards | They say that time without a quorum is added |
| In an outage hold, `lanes` said that new bids are refused | It ignored the hold | It says that they count after an extension |
| `verify --archive` called a successor's archive invalid with the old committee file | It cannot know the successor offline | The message names `committee update` |

**Tests.** `new_sheet_reports_the_confirmed_prices_that_it_discards`, `withdrawn_lane_is_never_decrypted_and_the_others_are_awarded`,
`restarted_nodes_take_bids_and_serve_documents_without_a_quorum` and `exchange_releases_a_held_round`. The last message has none.
