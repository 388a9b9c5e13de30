# Bug 9507: a large trash expires late

**Found by** an independent test of the manual.

**What happened.** An idle node needed 40 s to expire 60,000 entities of one group, under `--within 10s`.

**The cause.** A round deletes at most 8,000 entities of a group, and the group was then put off for five seconds.

**The fix.** A group whose batch was full is entered again for the present second, behind those that have been due for longer, and the next round begins at once.

**The test** is still missing, since only the time differs. The case that first showed it passes.

**The cost.** Expiry can keep one group busy without pauses.
