# Bugs 3611 and 4111: an export or a recursive delete does not ride out a restart

**Who found it.** An independent test of backups and exports.

**How it showed.** A node restarted while an export read a large group that was being written. The export failed with `ABORTED`. So did `delete --recursive`, whose own deletes change the group.

**The cause.** The restart lost the query's snapshot, and the present state no longer had its earlier results.

**The fix.** After `ABORTED`, the command asks for the same batch at its first batch's `read_time`, which the other regions have in their history. The node still checks that the earlier batches are true of that state.

**The test** is `an_export_keeps_its_state_of_a_group_although_that_is_written_and_its_node_restarts`.

A single node loses its history too. So `delete --recursive` now lists all keys before it deletes the first, in a temporary file once they have 32 MB. On a busy machine, the median of three such deletes took 0.07 s instead of 0.02 s for 10 entities, and 0.23 s instead of 0.30 s for 20,000. Its test is `a_recursive_delete_rides_out_the_restart_of_a_single_node`.

If others wrote both to what had been read and to the rest, a single node's restart still failed the command. So a command that is bound to no time now holds up to 32 MB of a group back, and reads it again, twice at most.
That covers the export of one key, `--group-by-group`, `delete --recursive` and `restore`. Such a group's first line comes only once its last batch has. The test is `the_export_of_a_key_reads_it_again_if_a_single_node_has_lost_its_state`.

An export of several groups needs their states at one time, which the restart has lost (3068). It now begins again at a later time, twice at most, if its file has up to 32 MB or its pipe has got nothing.
The test is `the_export_of_a_project_to_a_file_begins_again_if_a_single_node_has_lost_its_time`.

**What remains.** Lines that a pipe has got cannot be taken back. A larger or resumed file could be, but that would destroy hours of work, with which `--resume --group-by-group` can go on. Only history that outlasts a restart (3068) would mend those. A temporary file without a limit would fail exports that work today.
The command says so, and can be run again. The test is `known_issue_3611_the_export_of_a_project_that_is_written_rides_out_the_restart_of_a_single_node`.
That test first had a pipe which had got nothing. Its export began to succeed with the fix of bug 4600, by beginning again as intended, so the test now has lines written before the restart.
