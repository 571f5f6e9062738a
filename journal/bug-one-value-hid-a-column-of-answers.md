# One other value hid a column of answers

**Found** by a model, with `carrier submit` on node processes. With `Yes`, `No` and `Yes - if reload` under `Pick`, the `No` row was bid. So it was with `Go` and `No go`, or `T` and `F`.
In the other direction, a data frame's export of two rows was refused for its index of 0 and 1.

**Cause.** The first value that was not a listed mark ended the check of its column.

**Fix.** The reader counts every kind of value. A column with both answers divides the rows unless most of its values are something else. One answer alone does so only among blanks,
since `N` is also a direction and `OK` a state. An untitled first column is an index if each value is its row's.

Another model found that `No - no driver`, `Pass`, an `x` beside ticks, and a `1` among blanks still passed, and that `M`, `T`, `F` and `OK` under `State` were refused. The first version had also exempted any title with `in` and `out`, and any first column that starts with 0. Those are corrected.

**Test.** `other_values_do_not_hide_a_column_of_answers`.
