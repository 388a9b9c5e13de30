# A turn for a distant client

*Beside a slow region, most turns ran out before their clients could commit. A turn now lasts longer by the way to its client.*

2027-01-10.

## The problem

While a region is 500 ms further from the others, its gateways send their calls abroad. In [each test](../speed/results-at-158d1128.md#faults-at-high-load) of that, a few operations failed, and the write p99 was over 3 s.

We first suspected the moment at which the delay begins, when the stand-in and the old leader both propose. In 140 scripted variants of that moment, no write took over a second.
The log then showed that the one failed call of a run came in the middle of the slow spell, and that it had arrived with its time used up. It was the last attempt of an operation that had been aborted for 10 s.

Transactions that conflict [take turns](taking-turns.md). A turn lasted 200 ms, and the round trip between the leader and the replica that had asked. That replica is now the stand-in, and its client is over 500 ms away.
So about two turns of three ran out. Each had held other writes back, and its transaction was then aborted all the same.

## The options

| Option | What stands against it |
|---|---|
| A longer turn for everybody | A client that dawdles or dies would hold up a hot entity four times as long |
| Lengthen a line's turns when they run out | A line lasts only while somebody waits, so most would learn too late |
| Take the distance from the read's stamp | It is not there. The stamp's time counts from when the gateway asked for its reading, so the two ways cancel |
| **The replica names its round trip to the client's region** | Chosen. It needs a message of version 14, and a link to that region's node |

The turn grows by at most 800 ms.

## What it gains

`quorate bench mail` ran through gateways at 700 writes a second with 30,000 users, while us-east was slow for 16 s. The two builds alternated on a busy machine, and were only lightly optimized. No answer was wrong.

| | Before | After |
|---|---|---|
| Turns that ran out | 331 of 513; 326 of 510; 294 of 483 | 1 of 382; 0 of 392; 1 of 377 |
| Aborts | 278; 313; 267 | 180; 181; 177 |
| Failed operations, each with one failed call | 1; 0; 1 | 0; 0; 0 |
| Write p99, ms | 3,379; 2,646; 2,818 | 2,785; 2,810; 2,666 |

**The p99 still misses its 2 s, and its gain is within the spread.** Turns begin only after an entity's first conflict. A transaction from the slow region takes 1.3 s, over 1% of all writes lose such a first conflict, and two attempts take 2.6 s.

The price is that another region's write of the same entity may wait for a whole turn. In the first pair of runs, the worst second of the other regions, once the delay had settled, had a write p99 of 819 ms, against 688 before.
