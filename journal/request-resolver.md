# One resolver for requests to peers

Five loops chose a peer, timed its request out and tried another, each with its own state. Four now share `Resolver`.

| Loop | Before | Backoff now |
|---|---|---|
| Outcome import | Round robin with backoffs | The same: 3 s after a timeout, 0.5 s after an empty reply |
| Commit catch-up | Round robin from node 1, so nodes that restarted together asked one peer | None. A large reply often outlasts the timeout, so a backoff would favour peers with small replies. |
| Share repair | The helpers with the fewest timeouts | An hour. Six silent helpers cost at most six attempts. |
| Backfill | A random order, which forgot failures between rounds | An hour |

| Option | Outcome |
|---|---|
| A resolver that also sends and checks | Not built. The loops ask for ranges, heights, a quorum at once and blocking transfers, so each would need its own callbacks. |
| A resolver of peers, deadlines and backoffs only | Chosen |
| Batch fetches through it too | Not built. They keep many requests at each peer within a window of bytes, choose by bytes in flight, and exclude a holder per batch. None of that state is shared. |

The change was not timed. Simulator seeds 60 to 359 pass with it.

## The replica's imports

Messages, the host interface and the archive plan imported consensus and execution for their types, which put 16 modules in
one cycle, counting re-exports. Those types now have modules below the parts. `job::Output` still names each part's result, and
each part starts jobs. A `Box<dyn Any>` would remove that cycle, but an unhandled result would then compile.
