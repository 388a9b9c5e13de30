# Bug 972: a starved node refuses ordinary commits

This bug is open. It loses no data and gives no wrong answer. It is what remains of [bug 970](bug-970-a-short-stall-makes-a-node-refuse-commits-for-seconds.md) and
[bug 971](bug-971-a-busy-worker-takes-new-commits-for-old-ones.md).

**How it shows.** `quorate-check` allows no ordinary call to fail in a calm spell (G19). It fails on that when other programs take its nodes' cores, for example when several checks share four cores.
The checker cannot tell whether those programs or its own expensive requests starved a node, and its nodes share their cores with each other too.

**The causes.**

- A connection that has not been read for some time may hold a commit from any moment of that time. If that time is longer than the commit's deadline, or than 4.5 s, the commit is refused, although it may have come a moment ago.
  The time goes on while the connection works off its backlog, and until a ping has been answered if 16 KiB had piled up. We saw it reach 1.9 s for a commit that had only just arrived.
- A worker whose turns stay longer than 60 ms is [overloaded](../../docs/limits.md). It cuts the rate of commits, and refuses those that have waited for half a second. It cannot tell whether shedding will help.

**What was considered.** The kernel dates only a connection's newest bytes, which gives the least age of a request and not the greatest. A commit carries no time of its own.
A node that served such a commit could apply it after its deadline, [on top of a later write](../../docs/guarantees.md#a-write-that-failed). That is a wrong answer, and a refusal is not.

**The remedy.** Give each node cores of its own. The refused call did nothing, and may be sent again.

**The test.** `known_issue_972_a_request_that_comes_as_a_stall_ends_is_known_to_be_new` is expected to fail. It shows the first cause.

**The second cause is gone.** Commits have no rate any more, and [wait by their deadlines](../speed/one-queue-that-admits-by-deadline.md). The first stays, because its only remedy would risk a wrong answer.
