# A worksheet named `Excluded` was ignored

**Found** by a model, with `carrier submit` on node processes. A priced lane that a worksheet `Excluded`, `Skip` or `Do not submit` lists was bid.

**Cause.** To read workbooks with a worksheet `Scratch`, a fix required a word such as `bid` or `lane` in the name.

**Fix.** Every excluding name counts, except those with a second meaning: drafts, backups, decoys, `Scratch` and a plain `Exclusions`.

**Test.** `worksheet_of_excluded_lanes_is_refused_only_if_one_has_a_price`.
