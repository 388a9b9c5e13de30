# Bug 4215: a much later bad file stops a restore

**Found by** an independent test of the fixes to backups.

**How it showed.** A restore was refused for 17 of 32 files that were begun 160 s after its time, and then cut short.

**The cause.** The bases are taken from a shard's last file, and the cluster's own groups are read to the end.

**The fix.** **This bug is open,** and no fix has been tried. The bases could come from the newest readable file.

**The test.** None.

**The cost.** None.
