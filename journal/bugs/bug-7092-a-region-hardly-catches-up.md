# Bug 7092: a region hardly catches up

**This bug is open, has not been traced, and has no test.** No answer was wrong, since a read of a stale group fetches what it lacks first.

**Found by** [one run on 25 machines](../speed/the-mends-on-real-machines.md#a-return-after-twenty-minutes), at half of saturation.

**What happened.** A region returned after 20 minutes to 4.0 million stale groups, and still had 3.7 million three minutes later. That is under 2,000 groups a second, where [one machine once did 35,000](../protocol/three-million-stale-groups.md). It was no quicker in the 40 s after the load had ended, while the benchmark read its writes back.
The servers were a quarter idle, and the disks at most 37% busy.

**Two guesses.** Catching up gives way when a link's delay passes 25 ms, and these machines' tunnels often had that much. Or the peers no longer had the missed entries, so that each group had to be copied whole: `history_s` was 120, and their disks were small.

**Why it matters.** Until a group is caught up, its missed writes have four copies and not five, and its first read in that region is slow. No older release has run this test, so it is not known to be new.

**Since then,** arithmetic has borne out the first guess, and [repair has a share](../protocol/repair-has-a-share.md) that no delay takes away. At that run's load it is about 5,500 groups a second. The run has not been repeated.
