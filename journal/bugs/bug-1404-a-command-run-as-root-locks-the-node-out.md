# Bug 1404: a command that root runs locks the node out

**How it showed.** `restore-store`, run as root, left files of root's, and the node then ended with "Permission denied". So did `prepare-move` under umask 027, and a `quorate node` that root tried by hand, which also left a counter of root's.

**The fix.** The store's lock refuses root in another user's folder, so every command that opens one is covered, later ones too. A node checks that before it makes its counter.
`restore-store` and `prepare-move` go on as the folder's owner instead, because the documents showed them without `sudo -u`.

The owner is that of the store, and only failing that of the data folder. A container that has always run as root in a host user's folder so keeps working. Users other than root are left to the permissions.
A node does not change its user, because it may need keys that only root can read.

**The test** is `root_leaves_no_file_of_its_own_in_another_users_folder`. It can run only as root.
