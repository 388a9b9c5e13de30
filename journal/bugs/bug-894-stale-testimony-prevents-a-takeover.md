# Bug 894: stale testimony prevents a takeover

**How it showed.** An independent review of the fix of [bug 892](bug-892-a-region-behind-a-narrow-link-holds-up-its-group.md) wrote a script in which three replicas testified to a slot, and two of them then restarted and lost that apply.
The third was the leader, and its large entries did not arrive. Every read at a fourth replica then failed, although it had a majority with the two that had restarted. No answer was wrong.

**The cause.** The reader still went by the old testimony. So it took itself to be merely behind, and never campaigned.

**The fix.** A replica forgets the slot of a peer's testimony when that peer answers a fetch with nothing.

**The test** is the script `health/testimony_that_a_restart_has_undone_prevents_no_takeover`. Without the fix its last read fails.

**The cost.** None is known. At worst a replica campaigns as it did before the fix of 892.
