# Bug 3351: `restore-store` deletes files in a wrong folder

**How it showed.** An independent test of the operator's tools gave `--dir` a project's folder. The command said that nothing was deleted. It had deleted the project's `scratch`, and renamed its `state` to `damaged`.

**The cause.** The command opened the store to learn whether it was damaged, and opening took `state`, `scratch` and `damaged` for its own by their names alone. So did `prepare-move`, and a node with a wrong `data`, which would have deleted `damaged` in the end.

**The fix.** A folder is a store only if it has a segment of our log, our label or our record of its format. Any other `state` is refused before it is touched, and any other `damaged` is left alone. In `scratch`, only the stores that we put there are deleted.
The commands make no store, open none with another node's label, and refuse a `--dir` as `quorate serve` does.

**The tests** are `restore_store_changes_nothing_in_a_wrong_folder` and `folders_that_only_have_the_names_of_ours_are_left_alone`.

**The cost.** A node whose store has lost its whole log, its label and its manifest, but not all its files, now waits for an operator to empty the folder.
