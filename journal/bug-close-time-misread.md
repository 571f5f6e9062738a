# `--close` misread mistyped times

**Found** by a model, testing the exchange's commands. `17-00` and `17:00 Etc/Unknown` were read as UTC, and the range `17:00-18:00`
as an offset. An offset also overruled a zone in brackets that contradicted it.

**Cause.** The parser accepted everything that its library's grammar allows.

**Fix.** An offset needs a time with minutes, must be one that a zone can have, and must agree with a zone in brackets. The library's
placeholder for an unknown zone is refused. `09:00-10:00` remains a valid time with an offset.

The first version also refused `08:00Z[America/Chicago]`, although `Z` says nothing about the local offset.

**Tests.** `ambiguous_times_are_refused`, `zones_and_offsets_give_the_same_instant`.
