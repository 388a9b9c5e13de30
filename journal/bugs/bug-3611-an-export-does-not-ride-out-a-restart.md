# Bugs 3611 and 4111: an export or a recursive delete does not ride out a restart

**Who found it.** An independent test of backups and exports.

**How it showed.** A node restarted while an export read a large group that was being written. The export failed with `ABORTED`. So did `delete --recursive`, whose own deletes change the group.

**The cause.** The restart lost the query's snapshot, and the present state no longer had its earlier results.

**The fix.** After `ABORTED`, the command asks for the same batch at its first batch's `read_time`, which the other regions have in their history. The node still checks that the earlier batches are true of that state.
Reading the group again would have meant holding each group back until it is whole.

**The test** is `an_export_keeps_its_state_of_a_group_although_that_is_written_and_its_node_restarts`.

A single node loses its history too. So `delete --recursive` now lists all keys before it deletes the first, in a temporary file once they have 32 MB. On a busy machine, the median of three such deletes took 0.07 s instead of 0.02 s for 10 entities, and 0.23 s instead of 0.30 s for 20,000. Its test is `a_recursive_delete_rides_out_the_restart_of_a_single_node`.

**What remains.** If others write both to what has been read of a large group and to its rest, a single node's restart still fails the command. It says so, and can be run again.
The lines that have been printed cannot be taken back. The test is `known_issue_3611_the_export_of_a_group_that_is_written_rides_out_the_restart_of_a_single_node`.
