# The review of the fixes at the edges

*An independent review tried to break the fixes for the known bugs of `c64d4c4`, and read the tests that they had changed.*

It found [bug 1760](../bugs/bug-1760-a-rollback-is-noticed-in-only-one-shard.md), which lost a write, and [bug 1761](../bugs/bug-1761-a-no-break-space-joins-a-name-in-gql.md). Both are fixed. No third party has read those two fixes.

## A killed cluster of `c64d4c4`

Sixty clients recorded their commits beside `bench mail`: transactions, overwrites, deletes, bodies of 200 KB, and one hot group. Then every process got `SIGKILL`, and the new code opened the folders.

| At the kill | Acknowledged commits | Keys, each read in five regions | Wrong |
|---|---|---|---|
| All regions were well | 5,696 | 27,374 | 0 |
| One had been dark for 20 s, and another dead for 14 s | 6,161 | 31,457 | 0 |
| One had come back a second earlier, after 12 s away | 4,799 | 26,601 | 0 |
| One had been started empty 1.5 s earlier | 5,027 | 25,461 | 0 |

Commits in doubt had the same fate in all regions, no id came again, and `bench mail` then ran without a wrong answer.

## What held

| Fix | What was tried |
|---|---|
| Reserved ids | A shuffled run of 150,000 just ahead of the counter, a comb behind it, the extremes, and ids that an import has only as ancestors |
| Stored cursors | 72 pairs of an old and a new limit from Python, with an ancestor and without. Walks that update or delete as they go |
| Rollbacks | Snapshots of orderly stops, reboots after the snapshot, survivors that come late or reboot, and one rollback beside two empty disks |
| Moves | `quorate serve` after a kill, a rename, and two kinds of copy. A demo that was renamed, moved to another file system before and after its upgrade, and copied again after a salvage |
| Commits in doubt | Java's and Go's headers over HTTP without a majority, to one group and three, at a node and through a gateway |
| Tokens | 45 requests, with GQL, scans and queries without an ancestor: another project's token, and a revoked one at a node that was cut off, restarted and joined again |
| Projections | Timestamps of the years 1, 1969 and 9999, in arrays and embedded entities. Entities near the limit |
| Throttling | Neighbours at three and at four replicas |
| Indexes | About 1,500 random searches, pages, counts and sums against a model, on indexes that `c64d4c4` had built, with outsized entities and long values |
| Input | Bad GQL and JSON, and files for `import` and `index apply` as editors save them. 25,000 random doubles came back from an export unchanged |

Stopped clocks and silent host names were only read, and their own tests run. No real volume was attached to another machine.

## The changed tests

None was weakened without cause. Both scripts `a_ruling_comes_before_*` still fail when the order that they guard is reversed.
The simulator's excuse after a frozen clock covers only peers whose clock had not been read. The transactions' oracle excuses only provisional reads whose commit has not succeeded.
The tests of rollbacks asked only whether *some* shard was lost, which hid bug 1760.

## Left as it is

- In JSON, `"integerValue": 9007199254740993.0` goes through a double, and is stored as one less. Without the `.0`, or as a string, it is exact.
- `cluster new-node` notices a peer address that is taken, but not a client address, another spelling of a host, or port 0.
