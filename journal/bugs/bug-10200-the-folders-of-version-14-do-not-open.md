# Bugs 10200 to 10202: the folders and the nodes of `8ca22a63` are not understood

**Found by** a reading of all changes since that release, and by an independent test of the upgrade. No release has had these bugs.

**What happened.** No data folder of `8ca22a63` opened (10200). In a mixed cluster, `AskDistantTurn` broke the links to old nodes (10201), and an export failed when it moved to one (10202).

**The cause and the fix** are in [Version 15 begins](../storage/version-15-begins.md).

**The tests.** `a_killed_cluster_of_version_14_opens_with_all_that_it_had` now opens the folders of the real release. Only `make test-upgrade` runs old nodes beside new ones, since it needs their binary.

**The cost.** The fixes that need those formats begin with `quorate cluster upgrade`.
