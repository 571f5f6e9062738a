# New bids waited behind another device's accepted ones

**Found.** A model found it while testing the page in Chromium on node processes. The page was fetching the receipts of 2,900 recovered bids when the
carrier sent the first and the last lane. It uploaded 7.8 MB, and the last bid was late.

**Cause.** Undecided bids were signed in the order of their lanes. A resumed transfer uploads everything after the first submission that is missing.

**Fix.** The page [omits the items of a running transfer](bug-page-repeated-a-running-upload.md). After an interruption, the page and the command sign the recovered bids last.
Those may still be uploaded needlessly, but only after all others.

**Test.** `recovered_bids_are_signed_after_all_others`.
