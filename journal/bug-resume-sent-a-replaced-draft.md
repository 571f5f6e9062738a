# After Ctrl-C, `submit` sent prices that the carrier had replaced

**Found.** A model found it while testing the commands on node processes. A draft of 1,000 lanes was prepared. `submit` of
the final sheet was confirmed, and interrupted while it encrypted. The documented resume made the draft final.

**Cause.** Nothing was saved between the confirmation and the end of the encryption.

**Fix.** The confirmed lanes and steps are saved first, in an `.offers` file. `submit` and `import` finish their encryption,
and `status` says that they are not sent. The file is removed once the saved book has them.

**Alternatives and cost.** Only discarding the draft first was rejected: the resume would send the lanes whose price had not
changed, and exit with 0 for a part of the sheet. `submit SHEET` now makes three synced writes before it sends, instead of
one.

**Regression.** A model that tested the fix found that a `prepare` aborted with Ctrl-C was resumed too, while `status` listed the
old draft. Either guess can be wrong there, so neither is sent (`interrupted_prepare_leaves_no_prices_to_send`). `status` now lists
the prices that `submit` would send.

**Test.** `resumed_submit_sends_the_confirmed_sheet_and_not_the_draft`.
