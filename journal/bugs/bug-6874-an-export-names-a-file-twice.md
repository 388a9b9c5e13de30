# Bug 6874: half of a managed export is imported as if it were whole

**Who found it.** [An independent test](../testing/expiry-indexes-and-the-feed.md). One flipped bit in a part's metadata, which have no checksum, turned `output-1` into `output-0`. That file was read twice, the count was right, and the import succeeded with two of four entities.

**The fix.** Metadata that name a file twice are refused.

**The test** is in `a_managed_export_is_imported_whole_or_not_at_all`.
