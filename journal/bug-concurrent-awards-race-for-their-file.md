# Concurrent `award` commands race for the selection's file

**Open, and without a test.** A model found it by running 16 commands at once with one key file, on four node processes. In 4 of 4 runs, 2 to 10 of them exited with 2
and "File exists", before posting anything. The others succeeded, except one that exited with 3 and said that another run was selecting.

**Cause,** from the message only: each run finds no file beside the key, and only the first can create it.

**Fix to try.** If the file exists by then, read it, and continue if it has the same selection.
