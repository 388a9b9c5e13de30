# Bug 776: a freshness counter hides behind a second mount

## How it showed

A review of [bug 770's fix](bug-770-a-counter-hides-in-the-data-folder-behind-a-link.md) named `durable_counter_dir` through a bind mount of the data folder. The node started, and kept its counter in that folder.

## The cause

Only names were compared.

## The fix

Each folder above the counter is also compared with the data folder by device and inode. A mount of one of the data folder's *subfolders* is not noticed. A link that is changed while the node runs is noticed at the next start.
A link to a folder that does not exist yet is no way around the check, since a node never makes its counter's folder.

## The test

`a_counter_is_refused_inside_a_second_mount_of_the_data_folder`.

## The cost

There is none.
