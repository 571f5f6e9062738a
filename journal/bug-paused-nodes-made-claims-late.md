# Paused nodes made claims and amendments late

**Found.** A model found it on 21 node processes, of which five were paused. Of 40 `claim` commands that started 9 to 1.5 s before the deadline, 6 to 9 lost all declarations,
the earliest with 5.7 s left. After an outage that left 5 s of the claim period, up to 4 of 30 did. A `withdraw-lane` with 3.3 s left was declined.

| Cause | Fix |
|---|---|
| A status read counted only equal statuses, but the nodes' claim deadlines differ by milliseconds. So it needed 14 nodes instead of 7. | It uses the tolerance that certificates have |
| It replaced each overdue node by one other, and doubled its wait each time | From the second replacement on, a command asks three more. In 400 simulated orders of the nodes, the longest read fell from 3.15 s to 1.3 s. |
| `claim` gave the lists of other devices half of the remaining time, or 30 s if it knew no deadline | It keeps 15 s for the upload, and declares the saved bids first if it knows no deadline |

The third fix alone did not help in two runs on a very busy machine. With the first and third, 2 of 40 commands were late, with at most 2.5 s left, and none of 60 after the outage.

**Cost.** A command whose status read takes over 1.2 s opens up to three more connections at each further step.

The remaining 2 of 40 have [a fix of their own](bug-status-read-met-paused-nodes-in-turn.md).

**Tests.** `claim_deadlines_that_differ_by_milliseconds_need_no_second_weak_quorum`, `paused_nodes_delay_a_confirmation_briefly` and `lists_get_no_time_that_the_declarations_may_need`.
