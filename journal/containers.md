# Running in containers

Six ordinary traits of containers and DNS broke the node or a command. Each was reproduced with four nodes in a private
network namespace with a mock DNS server. The runs used a debug build on three cores of a machine at a load of 100 to 300,
so only the memory figures are precise.

## Key modes

A key file with group access was refused. For `identity` that stopped the node. For a succession key it was a warning, and
the file was then skipped by everything, including its erasure. The same confusion of "refused" with "not a key" let
`identity export --output` overwrite such a key. So reading a key and judging its mode are now two functions, and erasure
and the overwrite guard ignore the mode. A damaged file that is older than the current key is erased too.

| Option for group access | Verdict |
|---|---|
| Accept it everywhere | It exposes a key to a shared login group. |
| Remove it whenever a key is read | A Secret volume is read-only and belongs to root. And a check that root runs would lock out a node that reads by group. |
| **Accept it in a setgid directory of the file's group** | That is the mark that `fsGroup` leaves on both kinds of volume, and no umask produces it. |

Outside such a directory, a starting node sets its succession keys and shares to mode 600, since ignoring them protects nothing.

## Lookups

A runtime waits for its blocking threads, and `getaddrinfo` cannot be cancelled, so a command whose work was done waited 10 s for
one dead name. `shutdown_background` at each runtime would have fixed the commands, but no program that uses the client library.
A resolver in Rust would ignore `nsswitch.conf` and a VPN's split DNS. So each family is looked up on a detached thread, and attempts start as
addresses arrive. That also covers a dropped AAAA query. The client had tried one family's addresses in turn, with 8 s divided
among them; it now shares the node's overlapping attempts. Of 12 carriers, none was late, where 7 had been.

An address that accepts TCP and then stays silent still costs its timeout. Racing TLS too would double the handshakes of every slow link.

## A node that cannot be dialled

Both nodes dialled, but only the lower number's connection was kept. A fallback after a timeout can livelock on a slow link, when each
end replaces the connection that the other has just adopted. Instead the lower number alone selects, by its opening frame, and only while it has no connection.
That needs no timer, and the signal "the peer is up" went away. Each of four nodes was ready 0.2 to 0.4 s after a start without a DNS record.

## CPU quotas

The standard library rounds a quota down to at least 1, so 0.25 and 1.9 CPUs both gave one worker and one estimate. Threads now number the quota rounded up, and
the estimate uses the fraction. This was tested with mock control group files; nothing was throttled.

## Idle memory

mimalloc looks for expired pages only while it frees others. Purging at once is no option, since zeroing fresh pages took 54% of the
processor samples in a burst. So the node purges only when it has little work and no deadline is within 5 minutes.

Resident MiB, 45 to 75 s after 30,000 bids, one run each. The node had 200 to 240 before, and one that purges at once and has no huge pages has 103 to 121.

| Change, each added to those above | MiB |
|---|---|
| One forced collection on a helper thread | 199, 197 |
| Ranges from 64 KiB, where the default spares huge pages | 153 |
| A collection on every long-lived thread | 166, 148. Without huge pages, it took 140 to 114. |
| Huge pages suspended while idle | 144, 136, 129: 1.2 to 1.4 times that reference |

Two guesses were wrong. Retaining no full pages gained nothing (172). And the memory was not simply stuck: sampled every 3 s, it fell to 126 and then rose
by 6 MiB every 10 s, because `khugepaged` fills in the returned parts of huge pages. What remains is mostly the untouched part of huge pages that
hold live objects. Disabling huge pages for good would remove it, but multiplies a burst's page faults; that cost was not measured.
