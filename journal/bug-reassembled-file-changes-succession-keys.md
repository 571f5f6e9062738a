# A reassembled committee file broke the succession

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** After an `identity renew` or a lost machine, the file was reassembled for a new address, with the same fingerprint. No client could follow the next successor, and the keys that clients trusted were not erased.

**Cause.** The fingerprint does not cover succession keys, and `assemble` took them from the firms' latest public parts.

**Fix.** With the fingerprint of `--previous`, `assemble` keeps its keys. A node refuses a file whose keys differ from those that it has run.

**Cost.** To change the keys on purpose, each firm deletes `committees.toml` from its key directory.

**Test.** `reassembled_file_keeps_the_succession_keys_that_clients_have`.
