# A succession raised a false `certificate_invalid`

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** The alarm came between `committee update` and the restart, if the node's number changed.

**Cause.** The monitor used the old number in the new file.

**Fix.** It finds the member by its public key.

**Test.** `member_is_found_by_its_key_in_a_renumbered_file`.
