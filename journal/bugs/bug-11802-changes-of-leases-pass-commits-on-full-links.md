# Bug 11802: changes of leases pass commits on full links

**Found by** reading which slots pass the window of commits.

**How it showed.** In the simulator, a leader whose links were full changed the lease regions of every group that was read. It was not run on a real cluster.

**The cause.** Such changes were rationed only for short cores, and for a node that is coming back. On full links a partition could make 2,000 a second, while its clients' commits were held back.

**The fix.** The ration applies on full links too. A user who travels meanwhile may read with barriers for longer.

**The test** is the script `placement/full_links_ration_changes`, which makes 24 changes without the fix, and 16 with it.
