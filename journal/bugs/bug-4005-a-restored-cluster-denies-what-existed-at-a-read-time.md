# Bug 4005: a restored cluster denies what existed at a `read_time`

**Who found it.** An independent test of restored clusters.

**How it showed.** A transaction wrote two users, and one was then deleted. In a cluster that was restored after that, a read at the transaction's time showed only the other one.

**The cause.** A restore left out groups without entities, and a group without a version counts as always empty.

**The fix.** An emptied group is restored with its version, so it refuses earlier times like any other. Refusing every time before the restore would also have refused groups that can answer, and the `read_time` of snapshot replies. All founders must make the same groups, so this holds for clusters that are created at version 13.

**The test** is `a_restored_cluster_does_not_deny_what_an_emptied_group_once_had`.

**The price.** A restore no longer sheds emptied groups (known issue 46). Each keeps one row.
