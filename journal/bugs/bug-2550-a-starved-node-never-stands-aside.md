# Bug 2550: a starved node never stands aside

**How it showed.** [Beside nearly full peers](../network/waits-and-not-busy-time.md#among-saturated-peers), a starved node failed operations in nine runs of nine.

## The causes

We logged each worker's lag, vigour and view of its peers twenty times a second. The starved node lagged by up to 680 ms, and never counted as failing. Its peers lagged by 2 ms, and refused commits.

1. **A circle.** A worker begins to fail only if others have room. With two regions saturated they had none, until it had been failing for nine seconds. Its stand-in saturates a second after the fault, and failing takes two.
   The script of those nine seconds sets the vigour itself, and so had passed.
2. **A lagging node took its own lag for its peers' sickness.** Above 350 ms none seemed healthy, even if all were idle. So it did not stand aside, or came back.
3. **Saturated peers held their commits back for the slowest,** because that one "cannot stand aside".

## The fix

1. Saturation keeps a node from standing aside only for 20 s after a link has come or gone. That rule was made [for reboots](../protocol/when-the-cores-are-short.md), and holds there as before.
2. A node takes the word of every peer that it hears at all.
3. The window of commits follows the majority alone.

## Figures

Six cores of a shared machine, with the fault at least 22 s after the start. Each node used 0.45 to 0.57 of its 0.6 cores. No answer was wrong in any run.

    scripts/starve_nodes.py --cores 0.6 --starve us-west-1=0.24 --seconds 3,20,6 -- --writes 2500 --users 40000 --gather-us 1000 --threads 2

The script does not wait by itself, so give it `--seconds 18,20,6`. Old and new alternated, at a load average of about 20.

| Writes a second, and the starved node's cores | | Failed | Write p99 in the first 5 s, ms | In the next 15 |
|---|---|---|---|---|
| 2,500, 0.24 | Before | 1,768, 1, 1,425 | failed, 8,135, 9,028 | failed, 6,423, failed |
| | After | 0, 0, 0 | 3,502, 2,908, 2,994 | 3,813, 3,351, 3,355 |
| 2,000, 0.19 | Before | 0, 0 | 4,317, 6,267 | 2,580, 3,133 |
| | After | 0, 0 | 834, 1,569 | 1,309, 1,694 |

The changes were tried apart while compilers kept the load average at 100 to 140, and the nodes' speed varied from run to run. So these show little but a direction. They are at 2,000 to 2,400 writes a second.
The switches are in [two](bug-2550-first-trials.patch) [patches](bug-2550-later-trials.patch).

| | Failed |
|---|---|
| Before | 5,739, 4,300, 228, 426, 2,131, 1,545 |
| 1, without its 20 s | 152 |
| 3 | 252 |
| 1 and 3 | 1,886, with a node that kept coming back |
| 1 and 2 | 705, 20, 0 |
| 1, 2 and 3 | 2, 34, 0 |
| The same, and a worker that holds commits back has no room | 633 |
| 1 and 2, and the slowest counts for at most twice the majority's queue | 4,813, and 0 with that rule on room |

In the run with 4,813, the node stood aside in 3 s, and the other four were full themselves. **Four nodes still need the room for five nodes' calls.**

**With room.** With two nodes a region at 1,600 writes a second, each used 0.3 of 0.55 cores. Two of different regions and shards were left 0.11 and 0.15. Nothing failed, before or after (one run each).
With the same shards, [14 failed](bug-2553-the-second-starved-holder-keeps-its-calls.md).

**The cost.** With all five cut to between 0.24 and 0.28 cores at 2,400 writes a second, 18,084 failed before, and 18,559 with 1 and 2. Later, 10,305 failed with 1 and 2, between 11,664 and 10,731 with all three.
So 3 may cost a little under overload: in one run the slowest stood aside after 13 s. Reboots were not measured again.

## What failed

**Remembering that a node has stood aside for as long as it fails.** When all five fail at once, they then leave and return in step, which an existing script showed. The trials with 2 had this, and the first table's runs do not.
