# Bug 192: one project's backlog stops the votes on another's commits

**How it showed.** While one project's long applies were being paced, every replica declined to vote on another project's mail of 200 kB in the same partition.

**What caused it.** Entries that waited for a paced apply counted against the limit on unapplied entries, which all groups shared equally.

**How it was fixed.** Groups that wait for a long apply have a limit of their own. It applies only to them, and they do not count against the others.

**Which test shows it.** The script `catch_up/long_applies_cost_other_groups_no_votes`.

**What the fix cost.** A node may hold another 128 MiB of entries.
