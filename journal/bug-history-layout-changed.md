# Format version 4 changed the layout of `history.bin`

**Found by** a model, whose own checker of replays misparsed the file.

**Cause.** The history holds the result's summary, which version 4 makes 40 bytes longer. The file's magic stayed the same.

**Fix.** The history stores the summary without the digest of the events. `round_has_one_closed_set` still compares that digest between the archive, the disks and the endorsements,
and with the client's unless the history was read from a file. **Tests:** `encoded_history_has_one_layout_with_and_without_events` and `only_a_history_from_a_file_may_lack_the_events`.
