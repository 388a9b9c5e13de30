# Backups: images and entries, in a chain that any replica may continue

*A backup holds images of groups and the entries after them. Each shard's files are created only if absent, so nobody is elected.*

Five replicas repeat a wrong delete faithfully, and an export is neither continuous nor cheap. Issue 58 asked for any moment of a
retention period, a lag of 30 s, and at most 10% of `mail`'s CPU.

## What goes into it

| Option | Exact to | A write pays | Why not |
|---|---|---|---|
| The rows that differ at each round | a round, 10 s | nothing | A message that arrives and is deleted between two rounds is in no backup, and that is the very mistake to undo |
| Rows, captured as they are applied | a slice of entries | a copy, on all five replicas | A crash loses what was captured, and a slice of catch-up merges minutes |
| RocksDB's own checkpoints | a checkpoint | nothing | They are unconfirmed, tied to one node's shards, and uploaded again after each compaction |
| **Images, and entries from the vote log** | a transaction | one insertion into a set, at one replica | A restore must execute entries, by rules that are frozen anyway |

Only the last was built. The others fail on what they can restore, and not on a number. Each run of entries ends with the digest that the cluster
confirmed, so a restore proves that it has executed them alike. `read_time` uses the same `Replay`.

One slot holds several transactions, and a time can fall between them. Executing a shorter entry would be wrong, since an entry's budget depends on its
length. So the later transactions stay, with empty bodies.

## Who writes it

An increment is created with `If-None-Match`, and a loser loads the chain again. That makes the choice of a writer a matter of speed alone. One *keeper* asks
a fixed region for each shard, and the next region if that fails or lacks entries. An image stands in for entries only after all have tried, and is marked as a gap.
`backup wait` simply makes a round of its own in every shard, so its promise rests on no clock and no keeper.

Four holes were found on paper, and each has a rule of its own.

- **Retention reopens a number.** A writer that has slept finds its next file deleted, creates it, and believes that it has saved its groups. So a writer checks that the file before still exists.
- **The last file of a shard can vanish unnoticed,** as a chain cannot know its own length. So a *tally* lists the ends. With one tally, a periodic write that began before
  `wait` could take back the time that `wait` had promised, so there are two.
- **A copy of the data has the backup's settings,** and would mix its own history into the chain. So the settings name their owner.
- **After a salvage an image can be older than the entries before it.** Going by versions alone, a restore to a time before the salvage would have given the state after it.

## Restoring a cluster

Importing through the API would pay five regions' votes for each entity, and lose versions. Instead each founder reads its own shards, and installs them as confirmed before it founds its
replicas. It keeps only entities. That avoids three traps at once: no old ballot or lease region, no outcome with the old cluster's running time, and no digest to carry.
The first map names the backup and the last increment of each shard, so all founders read the same, and an interrupted node cannot serve a part.

The counter of ids is dropped, because it may be behind what was handed out. The new cluster begins at a random one of 2^31 blocks, as any new cluster does. The chance of an overlap is the number of
blocks that both have taken, over 2^31: one in ten thousand at the customer's size. That was too much for a promise. So a block is now claimed in its ledger, by a write that was made anyway, and the ledgers are restored.
Only blocks that were taken after the backup's end are left to chance.

## Numbers

These are from three cores of a machine under heavy load, with the files in memory.

| | |
|---|---|
| One mailbox of 5,001 entities, from a backup of a million groups, with deliveries meanwhile | 0.31 s |
| The first copy of those groups, 374 MB, at the default pace | 27 s |
| Verifying it | 1.3 s |
| Restoring 5,000 mailboxes of 190 KB, 794 MB of files | 3.2 s, or 245 MB/s |
| Restoring a million groups of one small entity | 8.7 s, or **43 MB/s** |
| The lag under `mail`; with the keeper's region dark and another node killed | 12.0 s; 19.5 s |

Tiny groups cost 25 µs each, of which reading and rebuilding are 2. The rest is the store's path for one install, through its log, its memory and a checkpoint.
Writing sorted tables directly would remove it, and has not been tried.

On a quiet machine of 32 cores, `scripts/backup_costs.py bare usual restore -- --writes 3000 --users 60000 --seconds 20` gave this in three alternating runs. The backup was encrypted, and on the nodes' own disk.

| | Nodes' cores | Write p99, ms | Read p99, ms | Lag at most, s |
|---|---|---|---|---|
| No history for `read_time` | 6.81, 6.92, 6.65 | 238, 262, 239 | 48, 49, 47 | |
| The default | 6.54, 6.74, 6.68 | 240, 240, 239 | 52, 47, 55 | |
| With a backup | 7.04, 7.02, 6.80 | 258, 257, 261 | 47, 47, 48 | 11.7, 11.9, 11.4 |

So history costs nothing that so short a run shows, and is on by default. A backup adds 5% to the CPU. **It adds 7% to the writes' p99, where the aim was 5%.** The cause is not known. One suspect is the shared disk. Another
is that a group with a write in flight gets a current read, which counted as use by the uploader's region. Such reads no longer count (script `placement/a_backup_moves_nothing`). Restoring those 130 MB of small mailboxes took 1.7 s with the check and the start, or 76 MB/s.

At `e377e48b`, on an idle machine of 32 cores and with `--seconds 14 --warm-up 3 --audit-every 50`, three alternating runs no longer show that rise, though they are noisy. The nodes have become cheaper and the backup has not, so its share has grown.

| | Nodes' cores | Write p99, ms | Lag at most, s |
|---|---|---|---|
| The default | 4.91, 4.99, 4.47 | 234, 257, 231 | |
| With a backup | 5.42, 5.25, 4.97 | 248, 234, 238 | 11.9, 12.1, 11.9 |

`scripts/time_transfer.py` ran once at each size. A group of one entity costs a whole commit, which is why those import slowly.

| Entities a second, and MiB of memory | 200,000, on 16 cores: import | Export | 800,000, on a busy machine: import | Export |
|---|---|---|---|---|
| Mailboxes | 28,600; 154 | 24,100; 129 | 12,800; 207 | 33,000; 149 |
| One group | 21,200; 161 | 40,800; 34 | 15,800; 195 | 41,500; 34 |
| Groups of one | 9,400; 104 | 24,600; 167 | 11,700; 136 | 51,600; 225 |

At `5d7bdb52`, both drills ran once against SeaweedFS's S3 server, on a busy machine. `scripts/backup_costs.py --faults --to s3://mail restore -- --writes 500 --users 20000 --seconds 50` lagged by 19.5 s at most,
and restored all 108,851 entities alike. `quorate-check --length 70s --storm 15s --rate 400 --calm 0 --backup-to s3://mail/check` had 34 faults and transactions over several groups, and both its restores passed.

A backup of 200,000 small mailboxes (243 MB) was restored in 1.9, 2.0 and 2.5 s on sixteen busy cores, with the check and the start. One thread's flush of the tables took 1.05 s of that,
so only tables written side by side would reach 200 MB/s. Real mailboxes are a thousand times larger, so we left it.

An [operator's review](../testing/an-operators-review.md) timed this again, and the import of one-entity groups.

A review found two faults after the first version. Indexes of single projects were left out, and a node whose folder had lost its mount began a fresh copy beneath it, and reported success.

## What is left

- Reading one group reads the index of every increment since a base, which is up to a day's 8,192. A merged index would bound that.
- A group is rebuilt in memory.
