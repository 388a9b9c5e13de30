# Bug 5287: a crash undoes a give-up

**Who found it.** An independent test of the operator's tools.

**How it showed.** A node was killed during `diverged give-up`, which succeeded. After its restart, its current reads showed the entities that had been given up, and then the group stopped.

**The cause,** by reading. Its mark of damage was seconds old and did not outlast the crash, so its disk was like the old one of [bug 5286](bug-5286-an-old-disk-undoes-a-give-up.md). That entry has the fix, the cost and the tests.

A test that killed a node during the command showed the stop in three runs of six, of two minutes each. It is now `a_node_that_has_crashed_during_a_give_up_needs_no_operator`, which makes one round. That passed six runs of six even without the fix.

Making the mark durable before a node reports its remains would have helped only here, and not with an old disk. The one rule covers both, so that was not built.
