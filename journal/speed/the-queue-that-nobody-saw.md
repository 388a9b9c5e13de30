# The queue that nobody saw

*Why overload outlasted its cause.*

## The problem

After twice the saturation load, write p99 was 9.8 s for the *new* operations that were due from 5 to 13 s after its end.
We had put that down to the clients' retries. And when a dark region healed, its backlog was shed and p99 was seconds.

Trials below are one run each, with five nodes on four or five cores of a busy machine, the generator on others, and the
data in memory, so only large differences count. [results.md](results-up-to-c64d4c4.md#overload-and-stalls) has the final figures, on a disk.

## Three causes

1. **The generator was starved**, when it shared the nodes' cores: `ss` showed megabytes unread in its own sockets.
2. **With that mended, the backlog stood in the nodes' sockets.** A connection read 8 KiB a turn and served that, so the
   runtime's queue never grew. Reads took a second and more, while the delay that admission watched was 0 to 2 ms, and for seven
   seconds nothing was shed.
3. **Then came the retries.** Clients keep trying for ten seconds, and each retry competed with new requests. A shed commit
   was worse: its transaction was run again at once, 126,000 times in one trial of 8 s.

## What we tried

| At 1.6 to 2.3 times saturation | Goodput, writes / reads a second | Write / read p99 from 5 s after, ms |
|---|---|---|
| As it was (saturation about 1,750 / 14,000) | 2,400 / 24,000, seconds late | 6,832 / 6,496 |
| Longer turns, a mean for the delay, retries held | 2,000 / 16,800 | 1,223 / 2,793 |
| A turnstile for reads (five cores from here: 2,750 / 22,000) | 2,200 / 33,500 | 7,856 / 262 |
| ...a commit's turn is taken at its first read; a backlog is spread over tasks | 2,900 / 39,300, seconds late | 560 / 291 |
| ...all calls stay in their connection's task | 3,600 / 27,100 | 264 / 77 |
| the same with six threads a node | 3,000 / 28,200, seconds late | 664 / 815 |
| ...sockets are read before anything is served | 3,100 / 23,100 | 288 / 121 |
| That, on the cheaper runtime (3,000 / 24,000) | 2,200 / 16,500 | failed |
| ...requests wait before they are decoded | 3,000 / 22,800 | 548 / 291 |

**A rate is the wrong thing to guess.** Refusing a backlog is itself a burst of work. The controller took that for overload,
cut to a sixth, and needed seconds to climb back. The turnstile has no rate: a batch of reads starts whenever a task has gone
round the queue. Commits keep theirs, since their cost comes a round trip later, but it now regrows within two seconds.

**Handing a backlog to tokio starved the links.** Thousands of calls were then neither running nor waiting their turn, and pings were
half a second late. The likely reason is that a thread's queue holds 256 tasks, and the rest go to one that is seldom looked at.

**A retry is known by its bytes.** A first refusal comes within half a second. If the same bytes return within a second or two,
they are held, for up to ten, and let in only while no new request waits. We also thought of telling retries by their
shrinking deadlines, but clients with short deadlines would always have lost. The price is that a new request with
the same bytes, such as a busy user's, can be held in a retry's place. That is probably the 2 to 4 s of the slowest reads after a heal.
It has since been limited: when the real retry arrives, it frees the request that was held for it.

**The cheaper an answer, the dearer a refusal.** An operation that fails is parsed three times. When answers became a fifth
cheaper, that alone collapsed the node again. A waiting call is now its undecoded bytes and a small future.

## Four times larger, it collapsed again

All of that was on four to eight cores. On sixteen, the clients' backlog was more than the 82,000 calls that a node would hold, so each retry pushed out another,
which came back. And refusals were remembered as a set, so of many with the same bytes only one retry was known.

| 13,500 writes a second for 8 s, one run each | Goodput, writes / reads | Calls refused | Write / read p99 from 5 s after | Memory, MiB |
|---|---|---|---|---|
| As it was | 5,335 / 53,237 | 3.6 million | 7,053 / 6,210 | 4,685 |
| No slow lane for clients that lag in reading (a wrong guess) | 5,448 / 58,089 | 3.2 million | 4,149 / 3,219 | 4,545 |
| Four times as many held | 6,848 / 72,716 | 1.5 million | 293 / 68 | 4,692 |
| ...and refusals counted | 7,104 / 63,567 | 0.9 million | 288 / 86 | 4,656 |

Holding more took no more memory at its peak. Counting is a draw here, and we kept it for the harder case, with the generator on the nodes' own 32 cores. There it cut
the calls refused from 5 s after from 2.2 million to 0.2, and the writes that failed from 33% to 9%. That case is still a miss, and any bound has a backlog that exceeds it.

## What did not work

**Floods of megabyte commits.** Five cores carry fewer than 150 a second (eight carried 60, with no failed call), and at 150
small writes fell from 500 a second to about 110. We gave large commits a limit of their own, which gave way first: 120. We moved it ahead
of decoding and compressing: 103. Both were taken out again. A third of the CPU went on reading and compressing requests, which the clients sent again after every
refusal, on the connections that also carry their small ones; and groups were taken over and transactions resent, as
the time-outs cannot see the bulk lane. What worked later was to [leave a large body unread until its turn](large-requests-give-way.md).

**A slow node still sheds its own clients' commits** while it applies everybody else's. In one write-only overload a region was cut
to a twentieth of its rate for two seconds. It needs a floor that follows the peers' rates, and its own applies to go first. Not built,
but [the nearest region now serves what it sheds](the-slowest-of-sixty.md) if it has room.

## A paused node

A call to a paused node waited until its connection was declared dead, 500 to 600 ms, before the next region was asked. It now
gets a rival once a ping is 100 ms overdue, and so meets only the wait for the node's lease, like a call to a killed one. The longest call
went from 761, 839 and 1,139 ms to between 726 and 743 in four runs, and 970 in a fifth. A large commit uses another connection, which finds the silence out for itself.
The 2.3 s that we once saw when a paused node resumed did not come again, before or after this change.
