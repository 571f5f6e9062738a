# The carrier commands gave wrong exit codes

**Found.** A model found these while testing the commands on node processes.

| What showed | Cause and fix | Test |
|---|---|---|
| `awards` exited with 3 offline after a re-listing | The openings were not saved. They are now. | `final_awards_stay_final_after_an_unopened_round_and_offline` |
| `awards --export` exited with 3 for ever without declarations | No notice was taken for a late one. It exits with 1 once the awards are final. | The same |
| `awards` exited with 3 after a round was cancelled before its keys | That round was the default. It is skipped. | The same |
| `verify --award` called a successor's signature invalid | The message now names `committee update`. | The same |
| `claim` asked to confirm a recovered bid at the sheet's own price | Keeping a bid did not confirm it. It does now. | `other_devices_bids_are_neither_hidden_nor_downloaded_first_or_twice` |
| The second of two devices exited with 1 for duplicate declarations | It now recovers those that count. | The same |
| `--json` printed nothing for an invalid argument | The parser exited first. | `invalid_argument_is_reported_as_json` |
| The example stopped at another device's bid | It took exit code 1 of `claim` for fatal. It lists those lanes and continues. | `python_example_bids_reconciles_receipts_and_reads_awards` |
| `import` added unsent drafts, which the next `submit` made final unseen | It printed only their number. It lists their prices. | `import_lists_the_unsent_prices_that_it_adds` |
