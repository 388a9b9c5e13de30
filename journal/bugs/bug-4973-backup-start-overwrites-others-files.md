# Bug 4973: `backup start` overwrites others' files

**Found by** an independent test of the operator's tools.

**How it showed.** In a folder with somebody else's files, a new backup overwrote `awaited`, and deleted `waits/2026`.

**The cause.** It looked only for `label` and `latest`.

**The fix.** It also refuses a place that has `awaited`, or a file named by a number under `waits` or `shards`.

**The test.** `a_new_backup_refuses_a_folder_where_its_names_are_in_use`.

**The cost.** Three more requests at a backup's first start. If `shards` has very many files, the refusal lists them all first.
