# Alarms

**Problem.** Several real failures left `tally status`, `/ready` and the metrics green: a stalled key generation,
an expired certificate, two machines with one identity, and a peer with another committee file. Each was at most a
log line at a level that nobody reads.

**Options.** A field and a metric for each failure would need four edits for each: the status, the metrics, the
command and the alert rules. Failing `/ready` would make a load balancer remove a node that still takes bids. So
there is one list of alarms. Whoever sees a condition raises it, and the log, the status, the metrics and one alert
rule follow from the list. An alarm lapses 30 s after it was last raised, so no code has to detect the end of a fault.

| Failure | Rejected signal | Chosen signal |
|---|---|---|
| Two machines with one identity | A random nonce of each process in its heartbeats. It changes the peer protocol, and the second machine often loses its connection before it sends one. | A peer dials only while it has no connection. So an identity that keeps dialling a working link for twice the silence timeout has two machines. A restart dials for only one timeout. |
| A double voter | Malachite's evidence. It counts a nil vote and a vote for a block as a conflict, and an honest node that lost its WAL casts exactly that. | The WAL already keeps each height's votes. It reports two votes for different blocks, and logs both signatures. |
| A certificate that clients refuse | Comparing the PEM text with the pin. That misses a wrong host name, and fails for a pinned issuer. | Verifying the served chain as a client does, against the committee file on disk. |
| A client's outdated committee file | | A status that names another committee is a final error. A document only fails its signatures, so after such a failure the client asks for one status. |

**Minimum periods.** The default policy approved a round that closed in 3 s, in which only carriers that were told
in advance can bid. The minimum is 10 minutes, for bidding and for declarations. A realistic one would be hours, but
the policy cannot know an exchange's schedule, and a default that declines a real round is worse than one that an
operator must tighten. A committee on loopback gets no exemption, since a rule that depends on addresses would be
tested only where it does not apply. `testnet init` writes the setting instead.

**Tests that raced a deadline.** Process tests had 8 to 12 s to generate keys and bid. A clock that the test steps
would remove the race, but the claim period counts monotonic time with a quorum, which no step shortens. Rerunning
with a longer period after a miss would hide slow failures. So the periods are 30 and 40 s, for about 2 s of work.

## Failures that raised no alarm

| Failure | Options | Choice |
|---|---|---|
| `tally status` counted 7 of 7 nodes while 3 heard no peer | Count the nodes that hear a quorum: that gives 0, and hides how close the rest are. Take the best node's peers: a star passes. | The maximum k-core of the links that both ends report. It gives 4, and a node that lies can remove only itself. |
| A full pipe on standard error blocked every thread that logs | `O_NONBLOCK` is shared with the other processes on that pipe, and cuts lines. An unbounded queue turns the hang into memory exhaustion. | A bounded queue that drops and counts. The exit and the panic report also write there, so each has a 3 s timeout. |
| A certificate without a pin was checked only for its dates | Connecting to `api_url` would also cover a proxy, but many networks cannot reach their own public address. | Verify the file as a client does, with this machine's authorities. |
| nginx dropped pages | Debian's `worker_connections 768`, with 2 workers, served 482 of 3,800 heartbeat streams of 1,900 `h2load` clients. | `deploy/nginx.conf` served all 3,800. |

SIGHUP still ends a node between `exec` and the parsing of its arguments. `Type=notify` would close that gap under systemd.
