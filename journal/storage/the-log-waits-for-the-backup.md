# The log waits for the backup

*A backup that lags counts as a peer that is away. Each node reads the tally by itself, and holds its log from a position.*

**The problem.** The nodes kept their logs for the backup by time: five minutes, and at most twice the log's usual size. An independent test took the store away for seven minutes, beside 0.5 MB of writes a second and 50 GB of free disk.
The whole outage became a gap ([bug 6004](../bugs/bug-6004-seven-minutes-without-the-store-leave-a-gap.md)). We had argued that keeping more would let a failed store fill the disks. That was wrong, since `room_for_log` already bounds the same risk for an absent peer.

## How a node hears of the lag

| Option | What came of it |
|---|---|
| The keeper's loop sets a flag while the lag is over a minute | Tried first, and it passed the script. But only the holders of shard 0 run that loop, so it is right only with one node in each region. It also forgets the lag at a restart |
| The keeper writes its progress into the map | On paper. It is a write of the map every few seconds, which every node then stores and syncs |
| Gossip carries it, or each node asks a holder of shard 0 | On paper. Either is a new message, which may be sent only after `cluster upgrade`. Until then the rule by time would have to stay beside it |
| **Each node reads the tally every 10 s** | Built. It needs no message and no version. A thousand nodes make 100 small requests a second. It also shows at once if a node has lost its key or its credentials |

The cost is that a node which alone cannot reach the store keeps its log although the backup is well. That errs on the safe side, has the same bound, and is shown by `quorate status`.

## What the store is told

| Option | What came of it |
|---|---|
| A flag, "the backup lags" | A loop that hangs on the store never sets it. And once set, it keeps the hours of log that the backup has already |
| An age | The same hang lets it grow stale, and a file's age depends on the machine's date |
| **A position in the log** | Built. A node notes its log's position with a confirmed time every 10 s, and passes a note on once the tally is 30 s beyond it. Whatever goes wrong, the position only stands still. After a start it is zero |

The margin of 30 s is for the time between a vote and its acknowledgement. It need not cover skew: a round's time is one that a majority's clocks have reached, so a majority's notes are not early, and one replica's log is enough.
A healthy backup thus holds about a minute of log, where it held five.

The lag that the alert uses counts from the last `backup start`. Retention must not, or changing a setting during a lag would let the log go.

## What else was bounded by time

- **A replica that has moved away** was kept for ten minutes. It is now kept for as long as the log has all that the backup lacks, which the store says. So room and the week bound it too. A shard that is moved off a full disk during an outage of the store therefore frees its space only once the log gives way, or the backup is stopped.
- **The search of other logs** refused a lag of over 12.5 minutes. It now tries, within its 15 s as before. We thought of giving it minutes while the logs are whole. But the keeper forgets a lack that it has not seen for 30 s, so beside a silent node it would never have given up.

## Large groups

Entries from other logs are a guess. They used to be executed on the backup's state of the group, in the memory of a node that serves, and so groups of over 32 MB got a gap.

| Option | What came of it |
|---|---|
| Save the guess, and let the restore execute it | On paper. It needs a new kind of piece, and a wrong guess shows only at a restore |
| Execute it in a scratch store | On paper. It is the work of bug 3120 |
| **Compare the hash of the log** | Built, for all groups. Each image has that hash, and entries continue it without any state. It reads no image's rows, and replaces the executing |

The trap is that a group which is given up keeps the hash of its log, and loses its rows. The hash alone would have saved entries under a digest that they do not give, and every later time would have counted as damaged.
So a group in which an operator has chosen a state since the backup's tip still gets a gap. Only the last digest of the found entries is known, so they are saved as one piece, of 128 MB at most.
