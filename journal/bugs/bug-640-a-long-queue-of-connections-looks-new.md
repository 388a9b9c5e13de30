# Bug 640: a long queue of connections looks new, and its commits undo later writes

**How it showed.** An independent check looked into reads that had taken 7.1 s at a starting node. It then sent 300 commits, each on a connection of its own and with a deadline of 0.3 s, to a node that was
listening but still starting. A second later it overwrote the same keys at another node. In two trials of three, the old commits from about the 70th on then applied, and undid the acknowledged writes.
With 20 connections nothing was undone. It took clients that send before they are greeted, and whose cancellations do not arrive.

**The cause.** The fixes of bugs [134](bug-134-a-paused-node-executes-a-call-that-timed-out.md), [490](bug-490-a-read-at-a-starting-node-outlasts-its-limit.md) and
[520](bug-520-a-commit-waits-for-its-node-to-start.md) date a connection from when the queue was last seen empty. They took it for empty whenever Tokio told the task to wait.
But Tokio also says that to a task which has done 128 operations in a row, without looking at the socket. The age of the bytes in a connection's own socket rested on the same mistake,
which did no harm because `turns::run` exempts connections from that budget.

**The fix.** In both places, being told to wait shows an empty queue only if the task has some of its budget left.

**The tests** are `the_last_of_many_connections_has_waited_as_long_as_the_first` and `a_request_ages_although_its_task_has_no_budget_to_read_it`, in `crates/api/src/server/`.
With the listener's fix, the first case undid no write in six trials, and 300 reads all ended within about 4.5 s.

**The cost.** During a flood of new connections, sound commits on new connections could be refused. That was [bug 641](bug-641-a-queue-that-is-never-empty-looks-old.md).
