# Where the time of a round goes

## The question

Which phase and which resource keep Thursday and Last-second from their limits, with 21 firms on separate machines?
One machine cannot answer it: 21 nodes with 2 vCPUs and their generators need 66 cores, and local nodes share one disk and
pay nothing for a network. The smallest cluster that answers it has 21 nodes with 2 vCPUs, and three generators' machines with 8.
