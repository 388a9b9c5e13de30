# Bug 3755: waiting queries make every write take memory

**Who found it.** An independent test of guards, bad input and stress, at `729cc945`.

**How it showed.** While 5,000 queries of one project waited for their share, 1,800 small writes of another took the node past 3,000 MiB.

**The cause.** A query took its snapshot before it asked for admission, and every write of any project left a state with every snapshot.

**The fix.** A search takes its snapshot when it gets a thread, and drops it if it must wait again. That is still after the barrier. Afterwards only the tables of sessions and guards hold it, which have limits. So at most twelve others are alive.
Snapshots also ignore [other namespaces' writes](bug-3752-idle-indexes-take-gigabytes.md).

**The test.** `global_queries::neighbours::queries_that_wait_for_their_turn_hold_no_snapshots`. The case that showed it now peaks at 202 MiB, and its 20,000 writes take 6 s.

**The cost.** None.
