# The reason for an exclusion hid it

**Found** by a model, with `carrier submit` on node processes. Rows with the notes `do not bid same as last week`, `no driver do not bid` or `skip this week no drivers` were bid.
The same held for subtitles, lane sheets and rosters.

**Cause.** To read `no bid last week` and `drivers skip the scale house`, the reader ignored a clause that had a past period or another subject anywhere, also in its reason.

**Fix.** The form of the verb decides. A prohibition (`do not`, `won't`, `not bidding`), an abbreviation such as `DNB`, and a leading `skip` whose object is the row exclude it whatever else the clause mentions.
A comparison with an earlier round is about this one.

**A first version** also refused `won't haul on Sundays` and `do not use fax`. After other verbs than `bid`, a subject now restricts the command unless it follows as a reason, after `no`, `too` or `this week`.
Another model then got `no driver no bid`, `please skip no driver` and `since no driver do not bid` accepted as bids, and saw needless errors such as for `they don't use factoring`. Those are corrected, but notes are free text, and each tester has found further wordings.

**Test.** `command_excludes_its_row_whatever_its_reason_mentions`.
