# A client waited at a node whose round had ended without its verdict

**Found by** the simulator's seed 742, which CI runs and which is its test. It was not run on node processes.

**How it showed.** After an outage in the claim period, a client polled one node, which answered `unknown` for over 10 s after the round's end.

**Cause.** The interval between questions to other nodes had grown during the outage, and only a refusal shortened it. Why that node lacked the verdict was not traced. By reading, an ended round answers `unknown` on purpose while the node lacks a block's outcomes or their certificate.

**Fix.** The first answer from an ended round shortens the interval too.
