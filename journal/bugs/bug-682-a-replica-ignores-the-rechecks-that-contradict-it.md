# Bug 682: a replica ignores the rechecks that contradict it

**How it showed.** An independent review checked the scripts that the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) had changed. A replica executed a slot wrongly, and two others took its state, rechecked it and stopped the group.
The first did not stop it. Each of its clients waited until its time was up, and was then told of silent regions, and not that the replicas differ. It had stopped the group before that fix. No answer was wrong.

**The cause.** A failed recheck leaves the copy as it is. So the histories that the first replica saw were all like its own.

**The fix.** An `Account` says whether a recheck of its copy has failed. A replica stops the group if two have failed on slots that it shares, unless those are confirmed. One failure is not enough, since that recheck may be the wrong execution.

**The tests** are the scripts `confirm/a_recheck_that_differs_stops_the_group` and `divergence/copies_that_are_rechecked_do_not_outvote_the_truth`.

**The cost.** The messages with histories have one more field, in version 9 of the protocol.
