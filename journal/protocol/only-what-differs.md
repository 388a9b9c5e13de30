# Only what differs

*Without the logs, a replica sends hashes of its rows, and gets pages that leave those rows out.*

## The problem

Once its peers' logs had gone, a region that had missed one message in each of forty mailboxes fetched 157 MB, which is 1,122 times what it lacked.

## The options

| Way | What stands against it |
|---|---|
| Send the rows whose version is later than the replica's | Deletions need a list of all keys. Index rows and outcomes have no versions, and differ between replicas. It also trusts the old copy, which nobody can check once the log has gone |
| A tree of hashes, compared level by level | A round trip for each level, and a snapshot that both sides hold meanwhile |
| Install the differences themselves | The log would hold changes that fit only one earlier state. Index builds are not logged, so a replay may meet another |
| **Hashes of runs of rows, and a patch that the receiver makes whole again** | Both sides read the whole mailbox, and the receiver logs the whole page |

Only the last was built. What gets installed is the very page that the peer would have sent, under the peer's checksum. So no stored format changes, and no rule about states.
A patch that does not fit, because an index was built meanwhile, costs a whole transfer.

A run ends after a row if the hash of its key, modulo 4,096, is below its size. So the outline needs no keys, and one changed row moves no boundary but its own.
A page of up to 12 MB is then compared with the old rows, and only those that differ reach the tables.

## What it gains

`quorate bench outage --without-logs --mailboxes 20`, once: 131 MB of mail, and 0.06 MB missed. The region fetched **0.16 MB, or 0.12%**.
All its traffic in both directions, with outlines, pings and the benchmark's own checks, was 1.1%. Most of that is the outlines, at 16 bytes for each run.

## What went wrong on the way

- One of a bare majority was at first to take states whole, so that it never waited for its turn. But every region that returns passes through a moment with exactly two peers, and the
  fetches queued in it would all have been whole. Now that holds only for a group that waits for this replica's vote.
- A field was added to the bookmark of a transfer, which is a stored type, and the test of the schema failed. The figure now follows the bookmark.

An index that only the sender has built, or has numbered otherwise, is sent whole. That was not measured.
