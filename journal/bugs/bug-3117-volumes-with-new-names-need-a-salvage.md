# Bug 3117: volumes with new names need a salvage

**Found by** an independent audit of the documents and the journal, at `729cc945`.

**How it showed.** If a majority's volumes change their names at once, their shards wait for a salvage after the next reboot.

**The cause.** A volume with a new name and the same bytes is just what an image looks like. This is the price of narrowing bugs 463 and 514.

**The fix.** **This bug is open.** [A review](../testing/bugs-that-may-have-no-fix.md) found no fix. The salvage loses nothing, and `durable_counter_dir` avoids it.

**The test.** `known_issue_3117_a_cluster_serves_after_its_volumes_have_got_new_names` is expected to fail.

**The cost.** None.
