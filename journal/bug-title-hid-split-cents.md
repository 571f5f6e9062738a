# A column's title hid the cents that a comma had split off

**Found** by a model, with `carrier submit` on node processes. Under `lane_id,price,loads per week`, `M1,2,15` was bid at 2.00 and `L1,1850,05` at 1850.

**Cause.** A title that names a charge or a code turned off [the whole check](bug-ambiguous-separators-were-guessed.md), so that 75 under `Detention` is read.

**Fix.** Such a title only discounts the weak evidence, which is that the numbers look like usual cents. A short record, a whole rate below 100 on a fine grid, and a leading zero still count.
The last does not under a code such as `Week`.

**Test.** `strong_evidence_of_cents_overrules_the_title_of_the_next_column`.
