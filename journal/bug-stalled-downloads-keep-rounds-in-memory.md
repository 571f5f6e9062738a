# Stalled downloads keep every ended round in memory

**Open.** A model found it on node processes with 10 ended rounds of 50,000 lanes. One connection without a key requested each round's manifest, terms and archive, and granted no window.
The node grew by 932 and 946 MiB, against 336 MiB if the downloads finish. By calculation, 13 retained rounds of the full size would take 2.9 GB.

**Cause.** A download keeps its document or archive plan alive, and only the frames in flight are charged. The cache bounds the values that nobody uses, and keeps one copy of each other.

**No fix was built.** A timeout for each stream would not stop a slow reader. Charging the plan to its reader would evict honest auditors, since a full round's takes most of the budget.
A limit on the rounds that one address downloads at once would work against one address, and needs a guard on each cached value.

**Test.** `known_issue_one_connection_keeps_any_number_of_values` in `tally-node`.
