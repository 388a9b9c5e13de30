# Bug 5341: a resumed export passes for a whole one

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** An export with `--no-wait` or `--group-by-group` was interrupted, and resumed without that flag. It succeeded, although its first part could lack messages or hold part of a transaction.

**The cause.** The bookmark had the scan, and not those flags.

**The fix.** It has them now. A run may add either, as the command advises after a failure, but is refused if it drops one. Adding `--group-by-group` forgets the messages of the old time for the groups that are still to be read.

**The test.** `an_export_that_went_without_something_is_not_resumed_as_a_whole_one`.

**The cost.** None.
