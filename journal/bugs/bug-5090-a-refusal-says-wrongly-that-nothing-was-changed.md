# Bug 5090: a refusal says wrongly that nothing was changed

**Who found it.** A reading of the commands' messages that say so.

**How it showed.** `prepare-move` refused a copied folder with "The folder has not been changed", although it had opened the store, which rewrites its files. It said the same after a failed write of its mark.
`diverged keep` could refuse an unreadable copy with "Nothing was changed", after it had noted the choice in the map, which ends the group's earlier queries of changes.

**The cause.** One sentence was appended to the errors of several steps.

**The fix.** Each now says only what holds for all of them: that the folder must not be copied yet, or that no copy was chosen.

**The test** of the first is in `a_full_disk_a_damaged_store_and_an_unmarked_copy_keep_everything`. The second has none.

**The cost.** None.
