# Queries while shards move

*A query of all shards waits for the slowest, and one was always between two holders.*

## The problem, and how we knew

[A query without an ancestor](../storage/queries-without-an-ancestor.md) took one round trip and 8 ms, but about two while shards moved. The target is one and 20 ms.

From when a move draws its incarnation until it ends, the replica is *vacant*. That took about 0.9 s with the summaries that follow, and each region had four moves under way, out of step. So nearly every query met both of these:

- **A near region's replica is vacant.** The barrier then needs the third-nearest peer, which is 95 ms from us-central and not 40.
- **Its own region's is vacant.** The shard is asked of the nearest region, whose barrier has the first trouble too.

## What we built

| Change | Why it is safe |
|---|---|
| **A vacant replica's pong counts** in any barrier | It has cast no vote. Its predecessor's votes count only with those that were sent ahead of the new table, and two streams have brought that table. Only one vacancy counts, so the others still meet every later recovery |
| **A move waits for no lease.** It asks for the peers' grants a second time, and leaves out those to replicas that have heard of it | By then the old node has stepped down, and votes leave out its grants for the same reason. If it is cut off, the wait is as before |
| **Four lists at a time begin with a full page** | It only spares a small shard a round trip for each inventory and summary |
| **Moves go in rounds,** and a node rests for as long as its round took, up to 2 s in all | It only delays claims. It spends the time that the two changes above have gained |

The first has two rules that tests can switch off. With all four, 6,000 random runs, 10,000 shaken scripts, and 1,200 runs each with three and seven regions passed. So did 157 s of the independent check, with 64 faults that included six changes of membership.

## What each gave

    quorate demo --nodes-per-region 3
    scripts/time_global_queries.py load 100000 1 | quorate import --project timing
    quorate cluster add --new 1 --no-wait                    # 320 replicas are to move
    scripts/time_global_queries.py run HOST:PORT 100000 16   # in each region at once

These are single runs on four cores of a busy machine, with switches in one binary. A cell is p50 / p90 in ms.

| | us-east | us-central | us-west | eu-west | eu-east | Moves in 16 s |
|---|---|---|---|---|---|---|
| The target | 85 | 60 | 85 | 90 | 115 | |
| Nothing moves | 73 / 76 | 48 / 51 | 73 / 76 | 78 / 80 | 103 / 106 | |
| Before | 136 / 175 | 111 / 145 | 146 / 187 | 112 / 173 | 131 / 143 | 170 |
| Only the pong | 80 / 134 | 105 / 122 | 106 / 145 | 138 / 174 | 125 / 137 | 161 |
| Only no wait for a lease | 93 / 182 | 109 / 140 | 142 / 169 | 105 / 174 | 130 / 146 | 192 |
| Only full pages | 130 / 153 | 109 / 137 | 141 / 213 | 111 / 172 | 133 / 148 | 173 |
| Only rounds | 83 / 136 | 105 / 120 | 136 / 158 | 102 / 171 | 129 / 148 | 132 |
| All but rounds | 82 / 142 | 103 / 126 | 108 / 146 | 90 / 156 | 117 / 136 | 215 |
| **All** | **78** / 113 | **54** / 108 | **79** / 134 | **87** / 146 | **114** / 134 | 168 |

Full pages alone gain nothing, since the wait for the lease hides them.

With a million entities, two pairs ran side by side at `d9c92fb3`, on a machine of 32 cores that `mail` kept busy. These are medians.

| | us-east | us-central | us-west | eu-west | eu-east |
|---|---|---|---|---|---|
| Before | 139, 135 | 116, 111 | 149, 145 | 110, 162 | 134, 133 |
| All | 80, 78 | 55, 52 | 82, 82 | **92**, 82 | **118**, 113 |

The two in bold miss the target. The p99s went from 243 to 375 ms to 155 to 280.

## What is left

**Only the median meets the target.** A query that meets its own region's vacancy still takes a hop and a barrier. The first of each round also has an index read the shard, abroad and then at the new holder.
Shards of a realistic size spend nearly all of a move on their first copy, so far fewer queries would meet one. We have not measured that.

| Not built | Why |
|---|---|
| The new holder learns votes while it is vacant, and answers | Every path of a group takes good standing to mean both "hears" and "votes". It is the real cure, and too large a change to the recovery for this gain |
| The two nearest regions each answer with no barrier, and equal parts count | One round trip, but sessions, guards and intents would exist twice |
| The old holder answers, if two peers have not voted in the shard since | It works only while nobody writes, which would flatter this benchmark |

**Wrong guesses.** We took a move to record at all four peers, because it needs four in good standing. It records at three, so the fourth's lease was still waited out. And the first build counted the vacant replica's pong, but did not hurry its ping.
