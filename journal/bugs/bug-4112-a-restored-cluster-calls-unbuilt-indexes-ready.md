# Bug 4112: a restored cluster calls unbuilt indexes ready

**Who found it.** An independent test of restored clusters.

**How it showed.** After a restore, `index apply --wait` said "ready", but a query for three entities scanned all 50,000 of its group.

**The cause.** The store got its catalog while it was empty, so the pass that builds indexes ended at once.

**The fix.** A founder declares the indexes anew once it has restored its groups.

**The test** is `a_restored_cluster_builds_its_indexes_before_it_calls_them_ready`.

**The price.** One pass over all groups in the background, as for any new index.
