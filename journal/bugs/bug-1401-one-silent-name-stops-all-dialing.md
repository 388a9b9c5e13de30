# Bug 1401: one host name that gets no answer stops all dialing

**How it showed.** With one dark region's name unanswered by two name servers, `/metrics` hung at the four healthy nodes. After a blip of 8 s none of them took a write for 40 s.

**The cause.** Tokio runs each lookup on the blocking pool, and a time-out does not end it. A dark peer is tried 2.5 times a second, and each lookup lasted 20 s. That needs 50 threads, and the pool has 32.

**The fix** is `transport/resolver.rs`. Each name has one lookup at a time, on a thread of its own. A caller waits 100 ms for it, so that a node that has moved is found at the first attempt, and then dials the last good addresses.
A failed lookup keeps those too. In the same experiment all four nodes now answer and take writes (one run).

**The options.** A larger pool only moves the limit. An asynchronous resolver can be cancelled, but ignores `nsswitch.conf`, and so would resolve some names differently from every other program on the machine.

**The tests** are beside the code, with a lookup that hangs.
