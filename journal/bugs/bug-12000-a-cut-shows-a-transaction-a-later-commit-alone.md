# Bug 12000: a cut shows a transaction a later commit alone

**Found by** an independent test of a fix for [bug 2283](bug-2283-contended-groups-fail-a-transaction-without-a-fault.md), before any release had that fix.

**How it showed.** A read-only transaction without a `read_time` showed a commit, and lacked another that had been acknowledged before the first began. Two nodes' clocks were 0.4 s fast and 0.4 s slow. Three reads of 16 were wrong, and none of 75 with right clocks.

**The cause.** If busy groups had spoilt the check of a transaction's first lookup, the fix read them again at a closed time, as a lookup outside a transaction does. Such a cut orders commits by their versions. Those of unrelated groups follow the real order only as far as clocks agree, and a transaction promises more. We had checked that the cut is of one state, and overlooked that.

**The fix.** The cut was taken out, so bug 2283 is open again, and its test is expected to fail. [The patch](bug-12000-a-cut-in-a-read-only-transaction.patch) has the cut. This bug has no test of its own, since its code is gone.
