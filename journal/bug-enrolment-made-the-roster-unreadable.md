# One enrolment request made the roster unreadable

**Found** by a model, testing the exchange's commands. `roster enrol` accepted the ids `1.23457E+11`, one with U+FFFD, and U+200B.
Every later command, including `create`, then refused the roster. `MC-O100001`, `MC-1000 01` and an id with U+202E also enrolled beside
the ids that they resemble.

**Cause.** The request and the sheet reader had separate rules for an id.

**Fix.** A new entry is written and read back before it is accepted, and so is the whole file before it replaces the old one. Copying the
reader's rules would have let the two drift apart again. The stricter test for similar ids applies only to new ids, since in the reader it
would make existing rosters unreadable.

**Test.** `request_whose_id_the_roster_cannot_hold_or_a_person_would_misread_changes_nothing`.
