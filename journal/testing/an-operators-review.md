# An operator's review: the guides from a fresh clone, and inputs that nobody had tuned to

*Damaged files gave no wrong answer. The worst of the nine bugs came from doing two things in a row, such as a backup after a rollback.*

The review began at `bea1be27`, and had no part in the code.

## The guides

`make demo`, the README and the tutorial ran word for word from a fresh clone. So did the operations guide, with its own addresses in a network namespace, an `/etc` for each machine, and the user `quorate`.
That machine has no systemd, so the unit's command was run by hand, and the two lines for BBR were left out. The guides had not said what a founder or a spare is, that the unit makes a backup's folder read-only,
or that `restore` needs an admin's token. The operations guide retired the very node that it had made its endpoint.

## What was tried

| Feature | Trial | Result |
|---|---|---|
| Export and import | 89 odd entities: all of Unicode, 5,000 random doubles, years 1 and 9999, 20 levels, 1 MB, 15,000 properties | The same bytes, except that JSON keeps no NaN's payload |
| | 107 ways to save an import, an index file or a node's file; 19 odd or bad inputs | Read rightly, or refused with the cause. An unquoted integer with a fraction, or just below the least, is read as a double and rounded |
| | An export killed, or on a full disk, and resumed; seven parts; six `kill -9` of the node in one import | The same lines |
| Backup | 30 damaged files; a full disk under the backup, and under a restore | Each named, or waited out |
| | 22 moments of 2,895 transactions over up to 60 groups, each with a queued message, through a kill, a dark region and a `stop` | None torn, lost or early. Up to 7 messages were still queued after 2.5 s. In the one restore that was watched longer, all had arrived after 6 s |
| | A short retention; an older copy put back; a restore killed and run again | Bugs 2665, 2666, 2668 and 2660 |
| | After those fixes, a salvage, and founders killed while they restored | Right, both before and after the loss |
| `serve` | A full disk; TLS; `/reset` | Bug 2661 |
| | Seven damaged or missing files, and `restore-store` | Three open whole, and a bad `MANIFEST` is refused. A bad table costs its groups, and an export of the project then fails at the first of them, after 40 s |
| Clusters | Create, add, drain under an import, replace, an empty disk, a new address | Bugs 2662 to 2664 |
| From `c64d4c4` | Six nodes with TLS, tokens and indexes, stopped or killed in mid-drain, and one upgraded late; a demo with killed nodes | Whole. Every command and flag is still there |

Not tried: `make dist` and the packages, systemd, a rolling upgrade, and the change of authorities on running nodes. S3 got only its test and bad settings.

## Speed

Each figure is one run on a busy machine, with the files in memory, unless it says otherwise. Nothing was changed for speed.

| Groups of one entity, a second | Import |
|---|---|
| `serve` on three cores, with 20,000 and with 200,000 | 21,000 to 27,000; 19,600 |
| A demo on sixteen cores, with 200,000, twice | 11,100 and 11,200 |
| The same as four imports at once | 12,200 |
| `serve`, while another project writes twice a second, twice | **137 and 152** |
| A demo of three regions on three cores, beside such a project, through a spare | 14,700 |

We had guessed that the demo's import waits for round trips, since 4,096 groups at 0.29 s a commit make 14,000 a second. But four times as many under way gained a tenth, and the nodes began to refuse commits.
The called node's two workers were already 60% busy, at 118 µs a group. So 20,000 needs more cores or a cheaper commit, and no wider window.

The worst gap is the fourth row. A project's share applies as soon as any other has used the node, however idle that is. It guards the other's latency, so we left it, and the guide now says to use a spare. It also showed bug 2667.

Restoring 400,000 groups of five entities (522 MB) on sixteen cores took 3.5, 3.7 and 3.6 s, or **146 MB/s, where the aim is 200**. RocksDB's flush took 2.3 to 2.5 s of CPU, and checkpoints flush one after another.
So even a perfect pipeline would give 215 MB/s. More needs tables that are written side by side and ingested, which is a second way into the store.

One group of 400,000 entities took 8 s to import, 9 s to export, 9 s to delete, and 16 s and 1.3 GB to restore. `/reset` takes 15 ms when empty, 8.5 s for 200,000 groups, and then 0.2 to 0.6 s each time, since emptied groups stay (known issue 46).
