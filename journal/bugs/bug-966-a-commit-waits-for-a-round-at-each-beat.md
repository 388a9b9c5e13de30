# Bug 966: a commit waits for a round of its connection at each beat

**How it showed.** At a node that was short of processor time, commits had no answer within 15 s, also in runs in which no read took over 7 s. [Bug 965](bug-965-connections-starve-on-a-worker-with-long-turns.md) describes the runs.

**The cause.** A worker that has been held up gives itself five beats, of 100 ms each, to notice a cancellation before it sends a write. A commit passes three such places: when it arrives, when its deadline is set, and in the router.
Each slept up to five times. But a call wakes only in a round of its connection, so each sleep lasted until the next round. On a busy worker, rounds that are late also look like a pause, so the sleeps went on.
With a second between rounds, a commit could thus wait for 15 s before it was sent, and its 4.5 s began only then.

**The fix.** The three places share one function, `wait_a_few_beats`, which counts the worker's own beats. If five have passed by the connection's next round, the commit goes on.
A limit on the time would have been simpler, but a second pause could have used it up before the worker had looked at its sockets. What a commit concludes from a wait has not changed.

**The test** is `a_commit_waits_for_the_beats_of_its_worker_and_not_for_a_round_at_each`.

[Bug 1040](bug-1040-a-large-commit-outlives-its-cancellation.md) has since taken away the third of those waits.

**The cost.** None is known. A commit still needs several rounds, so it is late if each of them is, which is [known issue 660](bug-660-some-answers-come-late-on-a-busy-machine.md).
