# A lane whose id starts with `Total` was dropped

**Found** by a model, testing the commands. `exchange create` exited with 0 and left out an incomplete last row such as `Total Fuels,Boise,Omaha,900,,`. It only counted one row as a footnote.
A complete such lane above the header vanished too.

**Cause.** A row with the label of a total was exempt from the search for lanes in ignored rows.

**Fix.** A total has no route. Such a row is an error if it has two different locations. With one, it is an error if its label has a further word, and another lane has that location, or it is a name beside a price.
`All`, counts and labels are no locations.

`Total Fuels,,,900,,`, with no route at all, differs from `Total cost,,,900,,` only in what its label means. So a row with a price and no route is a total only if
its label has known words or ends with a lane's location. A gap in that list costs an error, and not a lane.

**Tests.** `lane_without_a_route_is_not_taken_for_a_total` and `lane_whose_id_starts_like_a_total_is_not_ignored`.
