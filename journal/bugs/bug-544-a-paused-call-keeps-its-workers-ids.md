# Bug 544: a paused call keeps its worker's ids

**How it showed.** While connections that got very little time were calling `AllocateIds`, another project was told that the node was waiting for more ids, although it had a million.

**What caused it.** Calls queued for the worker's stock of ids in their connections' tasks. The lock was handed to each in turn, and stayed with it until its connection next got time.

**How it was fixed.** A call takes its ids in a task of its own.

**Which test shows it.** `connections_that_get_no_time_do_not_keep_their_workers_ids`.

**What the fix cost.** One task for each call of `AllocateIds`.
