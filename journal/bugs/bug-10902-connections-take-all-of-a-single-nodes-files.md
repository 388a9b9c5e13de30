# Bug 10902: connections take all of a single node's files

**Found by** an independent test of the rules for repeated commits and deferred keys.

**How it showed.** With a limit of 1,024 files, 510 idle connections made the storage of `quorate serve` fail. No release has it.

**The cause.** To follow its answers, the port held each HTTP/1.1 socket twice, but it admitted as many as before.

**The fix.** It shares the one descriptor with other threads, and withdraws it before it closes. We first admitted half as many connections, but that closed idle ones which the last release keeps.

**The test** is `a_single_nodes_connections_leave_files_for_its_store`.

**The cost.** None.
