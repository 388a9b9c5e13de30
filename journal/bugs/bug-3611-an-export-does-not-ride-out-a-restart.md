# Bugs 3611 and 4111: an export or a recursive delete does not ride out a restart

**Who found it.** An independent test of backups and exports.

**How it showed.** A node restarted while an export read a large group that was being written. The export failed with `ABORTED`. So did `delete --recursive`, whose own deletes change the group.

**The cause.** The restart lost the query's snapshot, and the present state no longer had its earlier results.

**The fix.** After `ABORTED`, the command asks for the same batch at its first batch's `read_time`, which the other regions have in their history. The node still checks that the earlier batches are true of that state.
Reading the group again would have meant holding each group back until it is whole.

**The test** is `an_export_keeps_its_state_of_a_group_although_that_is_written_and_its_node_restarts`.

**What remains.** A cluster of one node loses its history too. There the export still fails, says so, and can be resumed. The fix costs nothing otherwise.
