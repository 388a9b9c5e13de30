# Deleted data is found from what is stored

*Checkpoints and a slow round over all records find the undo rows and the dropped indexes that a queue has forgotten.*

**The problem.** The sweep removes only dead rows. Undo rows and the rows of a dropped index are live, and each had one chance to be deleted, from a queue in memory (bugs 9152 and 9154).

| Option | What came of it, by reasoning |
|---|---|
| Make the queues durable, as due lists | It adds a listed key to writes, and finds nothing that earlier releases have left |
| Only a round with each pass of the sweep | A leftover would wait for 3.5 days before its week began, and erasure has ten minutes to spare |
| **A round after each start, and hints from each checkpoint** | Built. Whatever is stored has passed a checkpoint of this run, or was there at the start |

The hints are bounded, at 65,536 groups. One that does not fit brings the next round forward, and a round pauses while half as many wait. A round also comes twice in each `erase_within_s`, for any case that we have not thought of.

The round scans the family of records, and reads no group by its id. A checkpoint names a busy group every time, since that always has undo rows. Such a group is dropped from the suspects at once if it has changed again, so no confirmation is asked for it.

The age in `quorate status` counts from when this run has found the leftover, because the rows have no time.
