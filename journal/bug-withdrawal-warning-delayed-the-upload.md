# A warning made bids late

**Found.** A model found it while testing the commands on node processes. With a withdrawn lane and no quorum, `submit SHEET`
waited 3 s before it sent, and 18 of 18 bids were late.

**Cause.** It asked all nodes for the withdrawn lanes, and waited for a quorum of answers.

**Fix.** It uses the list that came with the status, whose digest is certified.

**Test.** `warning_about_a_withdrawal_needs_no_request_before_the_upload`.
