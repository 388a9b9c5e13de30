# Bug 852: a small file that cannot be opened keeps a node out for good

**How it showed.** An independent review of [bug 713](bug-713-a-table-that-cannot-be-opened-is-never-set-aside.md) started a real node with a damaged inode for each kind of file in its store, one at a time.
With two of them the node neither served nor set its store aside, however often it started. No write was lost.

**The cause.** A failure to write the file `LABEL` was taken for a failure of the disk, although the label only repeats what the store holds. And when RocksDB cannot tell whether `IDENTITY` exists,
its error names the file in another way than usual, so the file was never examined.

**The fix.** A node that cannot write the label logs a warning, and goes on. The search for a damaged file knows both ways of naming one.

**The tests** are `a_node_starts_although_its_stores_label_cannot_be_opened` and `a_file_that_can_never_be_looked_up_counts_as_damage`.

**The cost.** A folder without a label is opened before another node refuses it, as in [bug 773](bug-773-a-refused-start-rewrites-the-stores-files.md).
