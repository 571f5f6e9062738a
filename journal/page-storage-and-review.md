# What the page sends, stores and claims to know

Three weeks of use as a carrier found the page sending prices that nobody had reviewed, hiding bids that
counted, and stating as fact what it had only failed to download.

## Sending saved bids

"Send 3 bids" skipped the review when the page believed that nothing had changed since the last one. That
belief was in memory. After a changed price and a reload, the change was gone, and the old price went out.

| Option | Verdict |
|---|---|
| Store the typed prices and a "reviewed" flag | Rejected. It is a second encrypted record that two tabs can contest, and the flag for loaded files had the same fault, so any later way to add a bid would have to remember it. |
| Review every send | Chosen. It costs one click, and deletes the flag and the shortcut. Only the dialog's buttons release a bid. |

## Bids from another device

The page recovered bids only into an empty book during bidding, or after the result. It also waited for its own
deliveries first, and in a hold those last up to an hour.

| When | Nodes asked | Why |
|---|---|---|
| On unlocking, in any phase | 1 | A wrong list only misleads the display. The committee still refuses a duplicate. |
| After a duplicate | Until the bid that counts is found, at most 7 | The carrier believes in a price that does not count. |
| After the result | 7 | An omitted bid would go undeclared. |
| On request, or after 5 minutes in the background | 1 | |
| At the close, or before each review | Rejected | Every open page would ask during the burst. |

Recovery now runs more often, which exposed a silent failure: a task that began while another ran returned
`false`, so "Encrypt and send" during a recovery did nothing. Tasks now queue.

A recovered bid replaces a refused duplicate in the book, so the row turned from "Refused" to "Accepted" at
another price, which a carrier would read as success. The row now names both prices.

## Offline

A book opens only with its round's verified terms, and those came from a node.

| Option | Verdict |
|---|---|
| The HTTP cache | Rejected. The browser evicts it, and the page still would not know which round to ask for. |
| A plain summary of the bids beside the book | Rejected. It would be a second, unverified source. |
| The signed documents in IndexedDB, through the same decoders | Chosen. A visitor without an enrolled key stores nothing. The carrier also keeps its notice after the nodes delete it. |

A standing shows where its carrier bid, and any `file://` page can read the storage. So it and the notice are encrypted like the book.

The first version stored no ending, so offline a cancelled round offered its price table. It also named records by the
page's committee, which a successor's page would not have found; names now have the round's own committee.

"Not posted" was shown for any failed download. It now needs a weak quorum that answers `not_available`. The same test
ends the requests for the terms of a round that was cancelled before its keys.

## An open page

Every healthy round ended with "0 of 7" live nodes. Each node starts the next round with no peers, and the long poll
returns at exactly that moment, so the page kept that snapshot until its next poll, up to 20 s later.

| Option | Verdict |
|---|---|
| Nodes carry their peers over to the next round | Rejected. A node that restarts gives the same snapshot, and the flag that it is catching up is true. |
| Ignore a round's first status | Rejected for the same reason |
| Show a decline only after 5 s, and poll every 1 to 2 s meanwhile | Chosen. A real outage is shown 5 s later, and costs each page about three polls. |

To learn of the awards, a carrier's page asked all 21 nodes at doubling intervals of up to 15 minutes, and a visitor's never
asked again. The status that a page polls anyway now says which rounds have awards. That is only a hint to download.

A browser test showed that an open page learnt of a withdrawn lane only at the close. The list needs 7 nodes, and a page
polls one. Believing that one would let a node keep its carriers off any lane, so an unconfirmed withdrawal starts a quorum read,
spread like a reconnection. Putting the lanes in the status certificate would save those connections, and was not built.

A cancellation's signed ending has no close. The page shows the last one that it saw, and otherwise calls the
manifest's close "original".

## Search

`lodz` missed Łódź, because ł has no Unicode decomposition. A table of such letters is never complete, and a
transliteration crate would enlarge the module. The browser's collator already knows that ł sorts as l and æ as ae.
A hyphen may be in an id, in a name or between the ends of a route, so each reading is tried.
