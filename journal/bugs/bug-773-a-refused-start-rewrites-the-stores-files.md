# Bug 773: a refused start rewrites the store's files

## How it showed

An independent check of promise O2 compared every file of a data folder before and after a start that was refused. With the wrong name, region, `regions` or cluster id, the files had changed.
Their owner then started on them, and served every acknowledged write.

## The cause

The folder's owner was recorded only inside the store, so `Node::start` opened the store before it checked that. Opening replays the vote log and takes a checkpoint, and sets a damaged store aside.

## The fix

The owner is also in the file `state/LABEL`, which a start reads before it opens the store. The file holds its text twice. If it is missing or damaged, as after `restore-store`, the record inside the store decides as before,
and the owner's next start writes it again.

## The test

`a_start_with_another_nodes_folder_leaves_its_files_as_they_are`.

## The cost

The store has one more small file.
