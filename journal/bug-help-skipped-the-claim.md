# The help's example skipped the claim after one refused bid

**Found** by a model, by reading. `claim --help` suggested `tally carrier submit lanes.xlsx && tally carrier claim --wait`. `submit` exits with 1 if any bid is refused, so the accepted ones would stay unclaimed.

**Fix.** The example runs `claim` in either case.

**Test.** None, since only the text has changed.
