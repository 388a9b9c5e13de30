# Bug 216: a burst of expensive commits stops a project's writes

**How it showed.** Sixty small commits that each needed a long apply made all regions refuse every commit of their project for five minutes, on idle machines.

**What caused it.** Each long apply was followed by a pause of up to 31 times its length, and all of a project's commits were refused while 16 of its groups waited.

**How it was fixed.** A project that is behind has only its commits to the waiting groups refused, and its applies run without pauses, on one thread, while the node is at ease. All its commits are refused only once 512 groups or 64 MiB wait.
Its applies then run without pauses unless the node is overloaded.

**Which test shows it.** `a_backlog_of_long_applies_is_paced_only_while_the_node_is_strained` and `only_a_backlog_of_long_applies_that_threatens_memory_costs_a_project_all_its_commits`, in `crates/admission/tests/simulated.rs`.

**What the fix cost.** A flood of expensive commits can keep one core and the disk busy, where it had a thirty-second of that. On a strained node its backlog can be 32 times as long as before, and the project's other expensive commits wait behind it.
