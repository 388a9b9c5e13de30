# A blind search for slow calls

*An independent test was told only that calls were slow in four clusters. The first `quorate top` named the cause in each.*

2027-01-10, at `2269d8a6`.

Four demos ran `mail` at 40 writes a second on six shared cores, and each had one of four causes, drawn at random. The test had the manual, the program, the nodes' addresses and the logs. It took a minute and a half for all four.

| What had been done | What `top` said |
|---|---|
| One node's syncs were stalled for 0.35 s at a time | That node's disk is slow: a sync takes 36 ms, and up to 410 |
| One gateway lost 85% of its processor time | That gateway is late for 76% of the time |
| One group took 500 deliveries a second | That group makes 93% of the load, and its shard |
| One user searched a mailbox of 30,000 messages without an index | The user's key, the query's shape, and 164 ms of a core for each |

The hot shard was made by one group. A shard that is hot through many groups was not tried, and the console was not used.

**What misled it.**

- Beside the hot group, three to five nodes were also called starved, which they were. Nothing says which of the two is the cause.
- Beside the slow disk, one reading put a shard with 39% of the load first.
- `quorate status` called all four clusters healthy.
- `quorate log` lists every pending slot, in lines of thousands of characters.
