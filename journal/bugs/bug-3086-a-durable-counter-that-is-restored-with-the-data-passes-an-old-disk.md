# Bug 3086: a durable counter that is restored with the data passes an old disk

**How it showed.** An independent review of the promises found that the manual only forbade this, while the Helm chart set `durable_counter_dir` by default. One restored pod was enough to lose a write, with every peer in reach.

**The cause.** The durable counter was believed without asking anybody.

**The fix.** A node whose counter in memory has not survived recovers from its peers, as it does by default. The durable counter vouches for a replica only after that has lacked the peers for 5 s, and only if none in reach has shown the disk to be old.
The list of tokens is doubted and excused with the replicas, as after a farewell. The chart no longer sets the option by default. It announces each orderly stop as a reboot instead.

**What remains,** for an operator who sets the option: a restored counter still passes its disk if too few peers answer for a recovery, and none of those has seen a later batch. That node sees exactly what it would after [a power cut beside dark regions](../membership/a-reboot-beside-dark-regions.md), which is what the option is for.

**The tests** are `peers_overrule_a_durable_counter_that_was_restored_with_the_data`, `no_disk_that_lacks_a_vote_votes_on_a_restored_counter_while_its_peers_answer`, `a_durable_counter_bears_out_the_tokens_after_two_reboots_beside_dark_regions` and `tests/chart.py`. `known_issue_3086_a_restored_counter_passes_no_old_disk_beside_dark_regions` shows what remains, and is expected to fail.

**The cost.** With the option, a reboot now takes a recovery, or 5 s beside dark regions. A second crash just between that start's first sync and its counter's leaves the node needing peers or an operator.
With the chart's defaults, a pod whose machine fails beside dark regions waits for them, and every batch of votes saves a sync.

**A second look found no fix.** A restore onto a new, named volume, or into a new folder, is already noticed. What is left is a rollback in place, after which the node and all its peers in reach have the very bytes that a power cut before the write would have left.
The counter's `ctime` would show a file that was overwritten, as the test does it, but no snapshot, and a `chown` at each mount, as in Kubernetes, would void the counter. Never letting it vouch removes the option.
