# How the sustained rate grows with a firm's machines

## The question

With 21 firms, how does the highest rate with a p99 under 1 s grow from one to two and four machines a firm, and what limits it?
The target is 3.2 times for four. One machine cannot answer it: 84 processes with 2 vCPUs each need 168 cores, and local processes pay nothing for a network.
The smallest cluster that answers it has those 84 machines, added in two steps, and six generators' machines with 8 vCPUs.
