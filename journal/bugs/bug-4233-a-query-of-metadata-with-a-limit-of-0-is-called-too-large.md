# Bug 4233: a query of metadata with a limit of 0 is called too large

**Found by** an independent test of the fixes to queries.

**How it showed.** `__kind__` with a limit of 0 got `INVALID_ARGUMENT`.

**The cause.** `Collector::finish` takes a part for cut once it has as many results as its limit.

**The fix.** A part of metadata has no results, so only the size of its names decides that.

**The test.** The test of metadata in `global_queries.rs` asks each of the three kinds with a limit of 0.

**The cost.** None.
