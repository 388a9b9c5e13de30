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

The scripts about fences count slots and place old votes in them, so they run with `first_reads=0`.
