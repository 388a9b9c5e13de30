# Bug 3113: an idle neighbour holds a project to its shares

**This bug is fixed.**

**Who found it.** [An operator's review](../testing/an-operators-review.md).

**How it showed.** Beside another project's two writes a second, an import fell from over 20,000 groups a second to about 140.

**The cause.** A share applies in full for 3 s after any other project's request. A batch of over 64 KiB pays twice, for its groups and for its bytes.

**What is left.** [The variants that were tried](../speed/a-share-beside-an-idle-project.md) either harmed the neighbour or stayed slow. The last is a patch that was never run.

**The test** is `known_issue_3113_an_import_writes_a_thousand_groups_a_second_beside_an_idle_project`, in simulated time. It is expected to fail.

**The fix.** [Fair queues](../speed/fair-queues-in-place-of-shares.md) have replaced the shares. The test is now `a_project_keeps_all_its_threads_busy_beside_a_nearly_idle_one_which_never_waits`.
