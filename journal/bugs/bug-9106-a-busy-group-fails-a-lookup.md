# Bug 9106: a busy group fails a lookup that no transaction crosses

**Found by** an independent test of transactions.

**How it showed.** A group of the first reply had 70 shared commits before the second request, none of them with a deferred group. The lookup was refused.

**The cause.** A node follows at most 64 shared commits of a group back.

**The fix.** If an earlier group has more, it is asked only about the versions of the deferred groups' shared commits.

**The test** is `a_busy_group_fails_no_lookup_unless_a_transaction_crosses_it`.

**The cost.** None.

**What is left.** The lookup is still refused if groups on both sides have had over 64.
