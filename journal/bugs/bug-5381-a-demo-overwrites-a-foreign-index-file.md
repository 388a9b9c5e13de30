# Bug 5381: a demo overwrites a foreign `index.yaml`

**Who found it.** A reading of every place in which a command changes a folder.

**How it showed.** `quorate demo --dir .` in an application's folder replaced its `index.yaml` with the example's, and deleted a `cluster.json`.

**The cause.** A demo refused only the folders of `quorate serve`.

**The fix.** A folder without `demo.json` is refused if it has one of the three files that a demo would write or read there. An `index.yaml` that equals the one from `--indexes` is no obstacle. `demo.json` is now written before them.

**The test** is `a_demo_overwrites_no_file_of_a_folder_that_is_not_its_own`.

**The cost.** None.
