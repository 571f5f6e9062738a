# Concurrent `award` commands raced for the selection's file

A model found it by running 16 commands at once with one key file, on four node processes. In 4 of 4 runs, 2 to 10 of them exited with 2
and "File exists", before posting anything. One exited with 3 and said that another run was selecting.

**Cause.** Each run found no file beside the key, and only the first could create it. And runs that preempted each other's ballots retried at once.

**Fix.** A run that finds the file created goes on, since the nodes decide the selection. Only a final selection replaces the file's. A preempted run waits
for a random time, which doubles up to 4 s.

**Test.** `concurrent_runs_share_the_file_and_leave_the_final_selection`.
