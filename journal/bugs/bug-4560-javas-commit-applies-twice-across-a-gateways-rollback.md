# Bug 4560: Java's commit applies twice across a gateway's rollback

**Found by** an independent test of the upgrade.

**How it showed.** Java lost a commit's answer at a new gateway, which was stopped in order and replaced by one of `729cc945`. The library's copy applied again.

**The cause.** The new gateway lists an expected copy under a name that includes its library (bug 4172). The old one looks only under the commit's contents.

**The fix.** While a copy of Java's is expected, the record under the plain contents says so too, with a mark after which only `729cc945` heeds it. Giving Java the plain name lost, since that would block the other libraries' equal commits again.

**The test** is `a_copy_that_only_version_12_must_refuse_blocks_nobody_else`. It reads the record as that release does.

**The cost** was one more record after each answer that Java loses. Since [nodes refuse a gateway of version 12](../membership/leaving-version-12.md), such records are only read.
