# Bug 680: a recheck is forgotten with its client

**How it showed.** An independent review of the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) made rechecks slow, as they are behind other long applies. Three sound replicas had a right state that only one had executed.
A client gave up before the rechecks were done, and so did each later one, unless it came within a second of their end. Six rechecks agreed, and the group was never served.

**The cause.** A group forgot its recheck when it came to rest, a second after the last question. The next client began another.

**The fix.** The result is part of the state that an idle group keeps in memory. The rule that kept the group awake for it is deleted.

**The test** is the script `confirm/a_recheck_outlasts_its_client`.

**The cost.** None is known. A restart, or an eviction from the cache of groups, still forgets a recheck that has led to no confirmation.
