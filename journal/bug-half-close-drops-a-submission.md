# A complete submission was dropped if the client's FIN followed it

A model found it with a raw HTTP/1.1 client that shuts down its sending side after the request, as `nc -N` does. 22 and 24 of 30 submissions got no answer, and were later refused as `late`.
The command and the page keep their connections open.

**Cause.** `hyper` takes the end of the input for a disconnection, and dropped the handler before that had taken the last part of its body.

**Fix.** The end of the input is reported one poll later, in which the handler passes the submission on. The client still gets no answer, and can query for it.
The library's `half_close` would also answer, but no wait would then end when its client disconnects, which an overload needs.

A body of over 1 MiB was at first still dropped, since it was parsed on another thread. It is now parsed in place, which hashes at most 4 MiB that the same thread has just decrypted.

**Tests.** `handler_gets_a_body_after_which_the_client_stops_sending` and `large_submission_counts_although_its_sender_closes_the_connection`.
