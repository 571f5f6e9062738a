# A date line ended an exclusion

A model found this while testing the commands. Rows below `Do not bid` were bid if `Updated 1/2/2027` followed it, or if it was in a later cell of its row. `Skip ATL-MIA - no drivers` excluded nothing.

## Cause

Any current or including word ended a section, only the first cell of a short row was a subtitle, and removing the ids from a note also removed its punctuation.

## Fix

A past period and an exclusion are tracked separately, and each ends only at its opposite or, after a row of data, at a subtitle for a new group of rows. Any cell of a row without amounts can start one. Ids are replaced in place. A line in brackets directly below a past period, such as `(this week)`, is a remark and does not end it.

Ending a section only after a row of data would refuse an empty `Last week` above `This week`, and would still let a date line end a longer one.

A condition that the reader cannot evaluate, as in `Do not bid if no reefer` or `Skip ATL-MIA if no drivers`, is an error too. At first every text with `if` counted as a legend. Now only one whose condition is about an entry does, such as `No bid if blank`. `subtitle_with_a_condition_is_refused_unless_it_is_a_legend` shows it.

Tests: `further_line_cell_or_reason_does_not_cancel_an_exclusion`, `bracketed_line_directly_below_a_subtitle_does_not_end_it`.
