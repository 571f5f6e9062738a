# A row that was commented out still counted

**Found** by a model, on node processes. With `# ` before its row of the roster, a carrier was enrolled as `# MC-4`, and its bid was accepted. `#L2` became a lane.

**Cause.** Any text was an id.

**Fix.** A lane or an active carrier whose id starts with `#` or `//` is an error. `#1002` is an id, unless another id has the form of `1002`.

**Cost.** A carrier with such an id needs another one. Enrolment refuses it, since it reads the roster back.

**Test.** `row_that_is_commented_out_is_refused`.
