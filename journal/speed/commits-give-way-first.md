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

The final form alternated with `63eb606e` on twelve cores of a busy machine, at a raised priority, again with one core for each node. Both saturate at 3,900 writes and 31,200 reads a second, where write p99 reaches 400 ms.
They were offered twice that for 15 s, and then 1,500: `mail --writes 1500 --users 60000 --phases a:3:1,b:3:1.8,c:3:2.2,d:3:2.6,o:15:5.2,r:5:1,z:6:1`.

| Three runs each | `63eb606e` | Now |
|---|---|---|
| Write p99 at 3,900 | 373, 391, 389 | 381, 951, 391 |
| Writes done a second in the overload | 3,668, 4,082, 4,195 | 5,554, 5,183, 5,142 |
| Reads done a second | 41,915, 44,229, 45,081 | 57,954, 58,111, 58,505 |
| Write p50 | 5,628, 5,169, 5,128 | 521, 595, 571 |
| Read p50 | 2,462, 2,183, 2,130 | 17, 23, 25 |
| Write p50, 5 to 11 s afterwards | 1,679, 1,223, 1,264 | 117, 91, 97 |
| Write p99 then | 7,922, 6,521, 5,980 | 563, 321, 409 |
| Read p99 then | 7,496, 4,891, 4,997 | 225, 71, 80 |

Goodput in the overload is above that at saturation, since batches grow. No step lay between the two, so the very best goodput may be higher still.
**Latency is not quite normal five seconds afterwards:** before the overload, writes took 79 / 236 and read p99 was 70. The nodes are then still serving 1,300 retries a second, which would otherwise fail.

## What failed

- **Retries that start only while nothing else waits,** newest first. A shortage of three seconds then failed the oldest of them, and once nothing waited they filled the window again. They now have a rate, and the most urgent goes first.
- **Counting waiting retries as demand for the window.** It grew to 8,000 commits with 45 in progress.
- **Knowing plain reads by their hash.** A retry that is answered warm never takes its mark back, so a new read of the same key joined the backlog instead. Read p99 was 2.9 s, from 5 to 11 s afterwards.
- **Telling the protocol that the links are full when the cores are.** A rebooted node then passed no read abroad, and asked its own recovering replicas 8,000 times a second instead.
