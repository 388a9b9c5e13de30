# Bug 4190: an older copy beside an unreadable store repeats ids

**How it showed.** An independent review of the fixes to recovery deleted a single node's manifest, and gave `restore-store` an older copy. No loss of writes was reported, and ids came again, as in bug 3851.

**The cause.** An unreadable store cast doubt only on those before it in the list, and the one from `--from` comes after the kept ones, whatever its age.

**The fix.** A store from elsewhere counts as having lost writes if any store is unreadable, in a cluster too. So does one that is a lone node's only source.

**The test** is `no_id_comes_twice_after_an_older_copy_has_stood_in_for_an_unreadable_store`.

**The cost.** Three nodes that are restored in that way wait for a salvage.
