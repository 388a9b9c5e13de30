# Bug 1020: a long read runs out of time in its check

**How it showed.** The fix of [bug 990](bug-990-a-bit-flips-while-a-read-is-evaluated-or-a-commit-encoded.md) caused this bug, and an independent review found it before any release had it. It counted 400 entities of 19,999 values each, on real nodes
that shared each core with five busy loops. Without a second evaluation, six counts of six were answered, in 2.0 to 3.6 s. With it, all six got `UNAVAILABLE` after 4.5 s.

**The cause.** The second evaluation had to finish, although the first had used more than half of the read's time.

**The fix.** A long read gives up its second evaluation once a third of the time that it began with has passed, and its first answer is served (`Signal::SkipCheck`). So the check can keep a read until then, which is 1.5 s
at most, and never delays one that takes longer by itself. A query that can return a partial batch does so at that time too, if its client's deadline is so near that this comes before the usual half second.

| Option | Why not |
|---|---|
| Run both evaluations side by side | The reads that failed were short of cores, and two threads need as much of those as one after the other |
| Allow half as much work | Reads that the documents allow would be refused, also on an idle node |
| Check until just before the deadline | The read still has to be confirmed and sent, and some calls read twice |

**The test** is `a_long_read_is_answered_if_there_is_no_time_for_its_second_evaluation`.

**The cost.** A read whose evaluation takes over 0.75 s is not checked, and less is enough if it has waited for a thread or has a short deadline. That is now a part of [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md).

**Since then** [a right answer has been put first](bug-502-a-bit-flips-where-one-node-works-alone.md), and the first option has replaced this fix.
Its test is `a_long_read_beside_a_spare_thread_is_answered_in_the_time_of_one_evaluation`. The old one allowed half as much time again. A read without a spare core is still refused if it takes over half of its time.
