# Bug 485: writes go back and forth at a leader that is not well

**How it showed.** On a busy machine a test was refused with "only 3 of 5 regions answered", although three are a majority. Its logs were not kept. The simulator gives such a refusal when two regions are dark and each of the leader's syncs
takes 600 ms. With all five regions up and three disks late, a write took two seconds.

**What caused it.** A leader that was not well handed each transaction to a healthy peer. That peer may take over only if two other healthy peers doubt the leader, so with fewer it handed the transaction back.
This went on until the leader was well for a moment, or the group counted as stalled. The refusal then blamed the silent regions whenever there were any.

**How it was fixed.** The leader hands transactions on only to a peer that has the witnesses to take over, and otherwise proposes them itself. A refusal that has heard from a majority says so, and that none could serve the group in time.

We first let any well peer replace a leader that calls itself unwell. That was worse: nodes with slow disks are well and unwell by turns, so three of them outbid each other for ever.

**Which tests show it.** The scripts `health/an_unwell_leader_goes_on_if_nobody_can_replace_it` and `health/a_bare_majority_writes_although_its_leaders_disk_is_slow`, and
`a_refusal_blames_the_silent_regions_only_if_the_others_are_no_majority`.

**What the fix cost.** We simulated 140 writes with two regions dark, and syncs of 350 to 1,200 ms. With only the leader's disk slow, refusals fell from 15 to none, and with two slow disks from 22 to 17. With all three slow they rose from 24 to 28,
and began at 850 ms in place of 1,000.
