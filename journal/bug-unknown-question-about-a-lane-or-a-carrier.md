# `N` under an unknown title excluded no lane or carrier

**Found** by a model, testing the commands. A lane with `N` under `Live` was published, and a carrier with `N` under `Vetted` was active.

**Cause.** Only a price sheet had [the rule for columns of marks](bug-exclusions-in-unknown-words.md). Lane sheets were exempt because their columns were thought to be published, but an unknown one stays private.

**Fix.** Both readers apply that rule. In a lane sheet, a known detail and a column that `--omit-column` or `--publish-column` names are exempt. A roster is exempt if every carrier has a status.

**Cost.** A column of answers about an unlisted subject needs one of those, or `reference` in its title. Of 65 titles that a model wrote as ordinary, 19 were refused at first; most of their subjects are now listed. Files that `tally` writes have no such column.

**A regression,** which another model found: the listed subjects `pay`, `small` and `portal` hid the questions `Worth the pay`, `Too small` and `Enter in portal`. Such words now count only in pairs, as in `Quick pay` (`generic_word_or_undecided_answer_does_not_hide_a_selection`).

**Tests.** `marks_or_answers_on_some_lanes_need_a_known_subject_or_an_option`, `marks_or_answers_on_some_carriers_need_a_known_subject_or_a_status`.
