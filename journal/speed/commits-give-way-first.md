# Commits give way first

*What a cluster does with twice the load that its cores carry, and with the backlog afterwards.*

## The problem

At twice its saturation the cluster [did 83% of its best writes](../network/a-sick-node-and-an-overloaded-cluster.md), and five seconds afterwards the median write still took two seconds.

- Most of a worker's time goes to votes and applies for other regions' commits, which it cannot refuse. Nothing limited commits before pings waited 60 ms, and then they were held at 100. Every read waits in that same queue.
- A round on a gateway's connection began 256 requests, however long the worker's turn was. The rest stayed in the socket, with the pings behind them, and a read with an old stamp can use no lease.
- Clients try again for ten seconds, and a retry looked new. So an overload lasted as long as its backlog.

## What was chosen

1. **The window of full links also serves full cores,** with a target of 30 ms. A worker is saturated above 80% of its time, and says so in its pongs.
   A transaction's first read reserves a part of the window for its commit.
2. **A round empties the socket.** It answers warm reads for 2 to 10 ms, and puts the others in admission's queue.
3. **A refused write is known by its hash when it returns,** and then waits for a rate that gives way as soon as pings wait 8 ms.
4. **A refused commit overflows only if a majority has room,** since every replica pays for it wherever it is admitted.

## Trials

On a quiet machine of 32 cores, three clusters ran side by side, with each node on one core: `mail --users 60000 --partitions 1`, in steps to 4,050 writes a second,
then 7,200 for 15 s, then 1,500. The best step did 3,760 writes and 32,900 reads a second. This was the first form of 3, without 4. One run each; times are p50 / p99 in ms.

| | Writes done a second | Reads done | Reads failed | Write, 5 to 11 s afterwards | Read then |
|---|---|---|---|---|---|
| Before the overload | | | | 76 / 234 | 1.4 / 69 |
| 2 and 3 | 3,355 | 43,334 | 57,102 | 187 / 2,699 | 10 / 3,224 |
| 1 and 2 | 2,458 | 49,157 | 23,157 | 339 / 5,308 | 7.3 / 1,888 |
| 1, 2 and 3 | 2,761 | 53,337 | 3,984 | 117 / 655 | 3.0 / 393 |

## What failed

- **Retries that start only while nothing else waits,** newest first. A shortage of three seconds then failed the oldest of them, and once nothing waited they filled the window again. They now have a rate, and the most urgent goes first.
- **Counting waiting retries as demand for the window.** It grew to 8,000 commits with 45 in progress.
- **Knowing plain reads by their hash.** A retry that is answered warm never takes its mark back, so a new read of the same key joined the backlog instead. Read p99 was 2.9 s, from 5 to 11 s afterwards.
- **Telling the protocol that the links are full when the cores are.** A rebooted node then passed no read abroad, and asked its own recovering replicas 8,000 times a second instead.
