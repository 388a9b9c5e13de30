# Sizes by sampling

*Nodes count each project's groups and read a random sample of them. So statistics cost a write nothing, and their work does not grow with a node's bytes.*

**The problem.** Nothing said which project, kind or shard fills the disks, and `__Stat_Kind__` was refused (6056).

| Option | What came of it |
|---|---|
| Counters in each group's head | Exact, but every write pays, the format changes, and adding them up still reads every head |
| A tally during compaction | It sees old versions and misses what is idle, and a small group's rows lie inside its record |
| Reading everything slowly | A node with 2 TB of tables has 5 TB of mail. At 10 MB a second, that takes six days |
| One sample of all groups | A small project beside a large one would be missing |
| **A sample for each project in each shard** | Built. The store knows each group's project without reading its rows |

Only the last was run. With 26 shards a node and mailboxes of 7 MB, a round reads 12 GB, and a region's sample has 131,000 users. Those figures are calculated.

A sample has 64 groups, and doubles while it has under 32 MB. Stopping at the group that passes a number of bytes would have been simpler, but that group is more likely to be a large one, which biases the mean upwards.
The pace goes by time and not by bytes: each step is followed by a rest nine times as long. So a slow or busy disk slows it by itself, and no setting is needed.
Nothing runs until somebody asks, and the figures are not stored. The weak case is a project with a few huge groups among many small ones, which a sample can miss.
