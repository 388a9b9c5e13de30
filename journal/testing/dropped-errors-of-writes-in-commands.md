# A search for errors of writes that commands drop

`quorate feed` dropped the error of a sync, and exited with 0 (bug 9255). So we searched all crates and the mail example for discarded results (`_ =`, `.ok()`, `drop`, `is_ok`), for buffered writers, and for files that are written without a sync. Rust drops the error of closing a file, which is where a network file system or a quota reports a failed write.

| Where | What was dropped | Now |
|---|---|---|
| `feed` | Any error of its sync | Bug 9255 |
| The backup's expiry | A failed delete was forgotten, and `backup start` only logged that it cannot delete | Bugs 9253 and 9356 |
| `export` to a standard output that is a file | Errors that only a sync or a close reports | It syncs |
| `cluster init`, `cluster new-node`, the report of `bench` | The same, also for `root.token` | They sync |
| `export`, when it deletes a partial file | The delete | It stays, since the command fails anyway |
| `backup wait`, when it deletes its old tallies | The delete, with a warning | It stays. They have no users' data, and the next wait tries again |
| `backup start`, when it claims a single node's folder | That write | It stays. Every later use of the backup claims it again, or fails |
| Any command's printing | A closed pipe, and any error on stderr | It stays, so that `head` fails no command |
| `restore-store`, the manifest's copy | Deleting a file that may be absent | It stays. Creating that file anew then fails |
| `demo` | Deleting its socket, its listing and stale counters, and a last line in a node's log | It stays. None is the command's result |
| A store that is closed | Its last sync | It stays. Whatever was acknowledged has been synced before |

`export --output`, the saved state of `restore` and the history of `bench` already reported their errors. No test covers the new syncs, since a local file system reports its errors at the write.
