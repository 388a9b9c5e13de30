# Bug 4250: an import takes a transaction for each repeated key

**Found by** an independent test of the fixes to the commands. No release had it.

**How it showed.** 600 lines of 300 keys took 33 s, against 0.4 s at `729cc945`.

**The cause.** The import had begun to sort its lines by group. That made each key's lines neighbours, and a repeated key ends a batch.

**The fix.** Lines are sorted first by how often their key has occurred.

**The test.** `two_files_of_the_same_keys_stay_apart_and_in_order`. It tests the new function, and so was not seen to fail.

**The cost.** One more hash for each line.
