# Why a flood collapsed a pooled client

## The question

Pooled clients lost 26,487 of 48,000 valid bids beside a flood of invalid ones, and separate clients none. Which shared state is the
cause? Telling the candidates apart needs 21 nodes and a generator on 32 cores that run nothing else.

```sh
tally testnet generate flood --seed 32 --bids 48000 --carriers 2400 --lanes 900 --min-lane-bids 5 \
    --shape constant --duration-ms 12000 --flood-carriers 75 --flood-factor 4
tally testnet replay flood --output run --skip-archive
```

## Two candidates, from reading 0.4.0

1. A client verifies each bid that its entry node refuses as invalid, and did so while it held the mutex of the nodes' health, which
   all its transfers share. A profile of a smaller flood showed 5 CPU seconds in the client for 24,000 invalid bids, or 200 µs each.
   This flood has 16,000 a second, and its 1,000 submissions a second get one client.
2. One carrier's `quota_exceeded` keeps every upload of the client from that node for 1 s.

Each was switched off in a throwaway build, for one run:

| Switched off | Valid bids lost | Honest p99, s | Generator lag p99, ms |
|---|---|---|---|
| Nothing | 27,910 | 21.8 | 2,337 |
| The pause after `quota_exceeded` | 27,974 | 20.9 | 2,362 |
| **The check under the mutex** | **0** | 0.57 | 5 |
| Both | 0 | 0.58 | 4 |

So the mutex is the cause, and my second guess was wrong for this flood. Each second brought 3 s of work under one lock. The runtime's
threads all blocked on it, which also delayed the schedule. Separate clients do the same checks, each under its own lock.

## After the fix

`8e403d59` checks answers without the mutex. With the same workload, one pooled generator on 8 vCPUs and 21 nodes on their own machines,
one run lost no valid bid. The honest p99 was 1.05 s, and the generator's lag 8 ms.
