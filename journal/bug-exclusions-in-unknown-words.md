# Rows that unknown words excluded were bid

**Open in part.** A model found `just a decoy` and `skip if no reefer` with `carrier preview`. Another then wrote 559 new sheets, and got 102 unexpected results. Of 68 titles above a `Y` and an `N`,
32 were ignored, such as `Proceed?`, `Ready` and `Suppress`. So were subtitles such as `Not for submission`. Each exited with 0.

**Cause.** The reader ignored whatever it did not understand, and it understood a phrase only if it knew every word.

**Fix.** Where the structure shows that a cell can select rows, the reader must now know that it does not.

| Structure | An error unless |
|---|---|
| A column whose marks or answers differ between priced rows | Its title names a known subject, or has `reference` |
| A short subtitle that starts with a negation, or only defers | It names a known subject |
| A note with a word that can only exclude, a negated `bid`, or a denial of `this lane` | Its clause is about a charge, an earlier round or a lowest price |
| A worksheet whose name excludes, and that lists a priced lane | |

An ignored row is also an error if any characters join an id and a valid price, or if it has a lane's route and one of its numbers.

**Cost.** A column of answers about an unlisted subject needs `reference` in its title. Lane sheets and rosters [got the rule later](bug-unknown-question-about-a-lane-or-a-carrier.md).

**Needless errors** that the first model saw are gone: `Bids and decoys`, `J` under `Rep`, `do not bid below 1500`, and a worksheet of dropped lanes with miles.

**Regressions of the first version,** which a third model found on real nodes:

| Sheet | Mistake | Now |
|---|---|---|
| `Do not bid lanes under 250 miles` was bid | Any number after `under` was a lowest price. | Only a row's note with a bare amount is, and only if the row's price meets it. |
| `N` under `Approved by manager`, `1` and `0`, or `Yes` and `Maybe` were bid | A generic word was a known subject, and one other value hid the column. | Refused |
| `NE region`, `No double brokering`, `Didn't win this one`, `No. of bids`, `Total,All,All` and a worksheet `Scratch` were refused | The rules were too wide. | Read |

**Tests.** `lowest_price_in_a_note_is_harmless_only_if_the_row_meets_it`, `generic_word_or_undecided_answer_does_not_hide_a_selection`, `ordinary_text_that_resembles_an_exclusion_or_a_split_price_is_read`,
`marks_or_answers_on_some_priced_rows_need_a_known_subject`, `exclusion_is_found_among_further_words`, `subtitle_that_denies_or_defers_needs_a_known_subject`,
`heading_that_names_bids_and_decoys_excludes_nothing`, `worksheet_of_excluded_lanes_is_refused_only_if_one_has_a_price`, `record_is_not_ignored_for_its_separator_or_a_missing_value`.

Of the 559 sheets, about 20 still have an unexpected result. Most are notes such as `decided against`. One was 1851 in a scientific format, which shows 1.85E+03. It is now refused for its hidden digit.

**No reader can find the rest.** The notes `over the pass` and `over my dead body` have one structure, and so have the subtitles `Southeast` and `Wishful thinking`. Only their meaning differs.
Places, customers and remarks are open sets, so a list of harmless ones would refuse most ordinary sheets. The preview shows each such row as a bid.

**A failed attempt** inverted the rule, so that no list of excluding words was needed. Refusing every short subtitle without a known subject failed 15 of the reader's 130 tests, and refusing every such note 19.
Most are sheets that must be read, such as those of `notes_totals_and_repeated_headers_are_ignored` and `csv_dialects_give_the_same_offers`.

**Expected failure:** `known_issue_exclusion_in_unknown_words_is_refused`.
