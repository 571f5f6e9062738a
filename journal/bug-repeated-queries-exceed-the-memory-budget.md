# Repeated floods of queries take more memory than the budget

**Open.** A model found it in one run on four node processes.

**How it showed.** One address repeatedly sent 19,000 waiting queries, closed their connections and started uploads that stalled, across a close. Every timely bid was accepted.
But each node's peak resident memory rose from about 60 MiB to 693 to 697 MiB, although buffered bytes are limited to 384 MiB.

**Cause.** Unknown. Waiting queries may take more than they are charged, or the allocator may keep freed memory. Whether a longer flood takes more was not measured. There is no expected failure yet.
