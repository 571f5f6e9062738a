# A submit of prepared bids ignored an extension

A model found it while testing the carrier's command against node processes, on `08fd9ab`.

**How it showed.** 190 of 300 bids were late that were sent 2.5 s before an extended close, or with a clock that was 60 s slow.

**Cause.** Without a sheet the command reads no status, so the transfer had the manifest's close on the local clock, and did not pipeline.

**Fix.** In that case a watcher starts together with the transfer, and gives it the deadline. The upload does not wait for it.

**Cost.** One status request for each such command.

**Test.** `submit_of_prepared_bids_requests_the_deadline_with_its_first_uploads`.
