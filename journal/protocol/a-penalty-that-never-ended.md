# A penalty that never ended

*A healthy reader that never got its lease back.*

**How we knew.** A real-process test restarts us-west under `--readers all`, and waits for it to read under a
lease again. It never did. eu-east's log showed the penalty for holding up a write renewed at the very moment
that it ran out, after 2.003, 4.008, 8.016 and 16.03 s, while every link was healthy. No answer was wrong, so
neither the simulator nor the history checker had objected: the region just paid for a barrier on every
read, for as long as eu-east kept writing.

**The cause.** When a penalty ends, the leader's grant resumes first, and the other seats' follow as they hear
of it. A write led by eu-east has its majority after 95 ms. One of the three votes reports a live grant to
us-west, so it waits. At 120 ms us-central's vote reports none: that makes three without, and the write is
released. us-west's own vote is not due until 150 ms, so it had been "waited out", and was punished again.

**The choice.** Only a wait of half a lease or more is punished. A reader that really fails is waited for
nearly a whole lease, and the gap between a majority's votes and the farthest one is at most 85 ms here.
Comparing with the reader's measured round trip would fit any geography, but that figure rises with the very
slowness that we want to punish (reasoning only). The test then passed unchanged.

**The lesson.** A check of answers cannot see a lease that is never regained. The test sees it only because it
first proves that the read which it means to trap is a lease read.
