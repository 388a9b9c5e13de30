# Bug 773: a refused start rewrites the store's files

This bug is open. The runs that showed it lost no data.

**How it showed.** An independent check of promise O2 compared every file of a data folder before and after a start that was refused. With the wrong name, region, `regions` or cluster id, the files had changed.
Their owner then started on them, and served every acknowledged write. With the wrong `shards` or `partitions`, no file changed.

**The cause.** The folder's owner is recorded inside the store, so `Node::start` opens the store before it checks that. Opening replays the vote log and takes a checkpoint, as the owner's next start would have.
By reading, a damaged store is also set aside before anybody has asked whose it is.

**The fix to try.** None has been tried. Keep the owner where `check_format` finds the number of shards, or in a file beside the store.

**The test.** `known_issue_773_a_start_with_another_nodes_folder_leaves_its_files_as_they_are` is expected to fail.
