# `tally round archive` overwrote an exported full archive

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** The default name of the public archive was the name in the help of `tally node export`. The download replaced the export, and retention then deleted the bids.

**Cause.** The download was renamed over any file, without a sync.

**Fix.** A file with submissions is replaced only by an audited, synced copy that has the same submissions first, and a checkpoint if the file had one. Comparing the content also covers another round, another committee and an earlier state of the same round.

**Cost.** A script that saves each week's full archive under one name must delete the previous file.

**Test.** `download_never_replaces_an_export_that_has_more`.
