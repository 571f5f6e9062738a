# A row that was commented out still counted

**Found** by a model, on node processes. With `# ` before its row of the roster, a carrier was enrolled as `# MC-4`, and its bid was accepted. `#L2` became a lane.

**Cause.** Any text was an id, and other columns were not examined.

**Fix.** A priced row, a lane or an active carrier whose first cell or id starts with `#` or `//` is an error, unless every row's does. `#1002` is a value, unless it is an id and another has the form of `1002`.

**A first version,** which another model broke, checked only the id's cell, so `# East,ATL-MIA,1900` was bid. It also let a carrier `#1001` block the enrolment of every numeric id, and no command could suspend it.
Now enrolment refuses an id with a marker, and the commands that edit a roster accept one that is already there.
The second checked only the first cell, so a third model found that `#L2` counted in a table that starts in column B.

**Cost.** A carrier that wants the id `#1001` needs another one.

**Tests.** `row_that_is_commented_out_is_refused`, `id_that_is_commented_out_is_refused_in_any_column`, `carrier_whose_id_looks_commented_out_can_be_suspended`, `request_whose_id_the_roster_cannot_hold_or_a_person_would_misread_changes_nothing`.
