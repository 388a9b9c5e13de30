# The log is kept by age

*It has all of `history_s` while the disk has room, and an idle node fills its segments with zeros so that they can expire.*

**The problem.** The log had what was left of twice the live data. So the promised hour of history lasted 20 minutes under an independent test, and seconds in a small, busy store (bug 3068).
The opposite happened on an idle node. A segment expires only when it is full, so what had been deleted stayed in the last one for ever. So did the former bytes of a segment that was used again (bug 5232).

## How much is kept

The rule for an absent peer already bounded the log by the disk: a quarter stays free. History now has the same bound, and the share of the live data is gone.
With `history_s` low, an hour of log would still fill the disk for nothing, as after a refill, which logs every page. So what no read needs is limited to an eighth of the tables.

The price is that segments are not used again in a node's first hour, so each is filled with zeros first.

## Closing an idle segment

| Option | What came of it |
|---|---|
| Begin a new run beyond the last segment, as a start does | On paper. No frame may be written until a checkpoint of that run is durable, so votes would wait for a flush |
| A frame that says "go on at the next segment" | On paper. It is a new format, so nothing would be erased before `cluster upgrade`. The former bytes of a recycled segment would stay too |
| Zero a segment before it is used again | On paper. A busy node would write its log twice for ever, and the idle segment would still be open |
| **Log zeros until the segments of the last turn are full** | Built. The record is a node's value, which every release replays. It overwrites former bytes too, and a busy node writes none |

A turn is an eighth of `erase_within_s`. A byte waits two turns for its segment to fill, then until it expires, and two more turns if that file is used again. An idle node writes at most 48 MB in 21 hours for this.

A log that a peer or the backup needs outranks erasure. The status has a note for that, and it does not count as a failure: the absent peer or the lag has its own alert.
