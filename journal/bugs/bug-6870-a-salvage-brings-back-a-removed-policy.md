# Bug 6870: a salvage brings back a removed policy for expiry

**Who found it.** [An independent test](../testing/expiry-indexes-and-the-feed.md). A demo's folder was copied while it had a policy, and the copy was started with `--salvage`. The policy was active at once, and deleted 30 of 31 entities.
An operator who goes back to yesterday's disks because a policy was wrong would lose the same entities again. A restore from a backup was guarded, but a salvage was not.

**The fix.** The change of the map that notes a salvage of the map's own shard also pauses all policies. The note comes a second or so after the shard serves again, so a node that reads the policies also asks for that shard's last salvage, and deletes nothing while the map lacks it.
A salvage whose nodes still had the newest map pauses them too, since nothing proves that they had. The command says so.

**The test** is `a_cluster_of_copies_expires_nothing_until_an_operator_says_so`.
