# Bug 4560: Java's commit applies twice across a gateway's rollback

**Found by** an independent test of the upgrade.

**How it showed.** Java lost a commit's answer at a new gateway, which was stopped in order and replaced by one of `729cc945`. The library's copy applied again.

**The cause.** The new gateway lists an expected copy under a name that includes its library (bug 4172). The old one looks only under the commit's contents.

**The fix.** **This bug is open,** and no fix has been tried. Java's name could be the old one, which would again block other libraries' equal commits after Java's loss.

**The test.** None.

**The cost.** None.
