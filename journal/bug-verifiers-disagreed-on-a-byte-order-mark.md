# The verifiers disagreed on a committee file with a byte-order mark

**Found** by a model, comparing both verifiers. `tally audit` exited with 0, and the Python verifier with 2.

**Cause.** Rust's TOML parser skips a leading UTF-8 byte-order mark, and Python's does not.

**Fix.** The Python verifier decodes the file as `utf-8-sig`.

**Test.** `test_committee_file_may_start_with_a_byte_order_mark`.
