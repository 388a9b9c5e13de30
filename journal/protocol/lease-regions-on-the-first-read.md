# A region holds a lease from its first read

*Learning sooner, forgetting sooner, and not forgetting at an eviction.*

About 3% of `mail`'s reads come from a second device, and took a barrier until their region had read three times. That held the p99 of all current reads near 70 ms. A trial in which the first plain read sufficed
gave 2.2 and 4.8 ms once warm, where the old rule gave 41 (both with hidden slots, at 400 writes a second). Four things had to change with it.

| Problem | Before | Now |
|---|---|---|
| A region that reads once slows the next writes | It was dropped at a debt of 2,000 ms: about 70 writes from us-east that wait for eu-east | At 300 ms, which is a little more than two unreported reads can be worth: 13 writes |
| The counts were lost when a group left memory, so the users who come seldom were never learnt, nor unlearnt | In the cached group | In a side table of 42 bytes a group, only while its placement may yet change |
| A hot group kept a lease region that never read. From us-central, us-west's vote costs nothing, but it delayed Europe's writes by 33 ms | A region was charged what it cost the leader | It is charged what it costs the write's origin, by way of the leader |
| An export reads every group once, and would write a slot to each | | A host has 50 first reads a second, and earns one more for 16 reads under a lease |

We thought of drawing a loaded group's counts at random, which needs no memory and drops a silent region after 24 requests on average. But a short visit to a second device would then often drop the home.
Saving the counts would have added a field to every stored group, for a guess that a restart may as well lose. Dropping a region after some time gains little: the write that notices must wait for it all the same.

Where the leader is the only lease region, its reads can change nothing, so they no longer wake the group every third time.

## Measured

These are single runs of `quorate bench mail --writes 300 --cold-and-warm --seconds 20`, with a switch for the first read alone, on four cores of an overloaded machine. Times are in ms.

| | Cold: all reads p99, mean from elsewhere | Warm: the same | Warm write p50 / p99 |
|---|---|---|---|
| From the third read | 76, 55 | 68, 27 | 80 / 247 |
| From the first | 76, 43 | 44, 12 | 82 / 239 |

That is far from the trial's 2 to 5 ms. About 1% of home reads took over 15 ms, half of them for a write in flight to their keys, which only hidden slots would spare. The p99 therefore lies on a cliff.

In `bench hot --scenario events`, where all regions read, the charge by origin moves time from reads to writes. Against the code of that morning, the mean read went from 81 to 75 ms and the mean commit
from 120 to 133, with the same p99s (141 and 137, 169 and 168). We take it that Europe now keeps its leases, since its own writes lose nothing by them.

The scripts about fences count slots and place old votes in them, so they run with `first_reads=0`.
