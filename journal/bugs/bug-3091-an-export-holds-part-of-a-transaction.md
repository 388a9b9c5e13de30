# Bug 3091: an export holds part of a transaction

**Found by** reading the documents, which admit it.

**How it showed.** An export beside transactions over eight groups had different counts in them.

**The cause.** Each group is read at its own moment.

**The fix.** From version 13, an export first scans its groups for their highest version, deletions included, and then reads all at one closed time that covers it. `--resume` keeps that time. Groups that stay as they were need no history, so the time has no limit of age.

**The test.** `an_export_has_all_of_a_transaction_or_none`.

**The cost.** A second scan: 0.52 s against 0.37 s for 502 groups in the demo. No large export was measured. An export fails if it comes to a group whose state at its time no region has any more. `--group-by-group` gives the old behaviour. Each `--part` has a time of its own.
