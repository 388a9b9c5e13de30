# Bug 750: a new list of `founders` lets a marked folder start on its old machine

**How it showed.** An independent review moved all five nodes with `quorate prepare-move`. The old machines were then given the new list of `founders`, as a tool that manages their files would do,
and were started where they could not reach the new ones. They served as a second cluster, and a current read was stale.

**The cause.** The mark of [bug 516](bug-516-the-old-machines-of-a-prepared-move-of-all-nodes-serve.md) named the node's address, which a founder takes from that list. So each old machine took itself for the new one, and erased the mark.

**The fix.** The mark also names the folder itself: its machine's id, its path, its inode and its time of birth. No setting changes those, and a copy has others. The node refuses to start if either name fits.

**The test** is `a_marked_folder_does_not_start_although_its_file_names_the_new_address`.

**The cost.** A move that takes the disk itself, or an image of it, to the same path on a machine with the same id now needs `quorate prepare-move --cancel` there.
