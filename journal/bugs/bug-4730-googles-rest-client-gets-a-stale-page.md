# Bug 4730: Google's REST client gets a stale page

**Found by** an independent test of the core, at `91b13ed6`. `729cc945` has it too.

**How it showed.** A current query by `@googleapis/datastore`, from the cursor of an unfinished batch, showed the state of that batch.

**The cause.** That client was taken for Node's library, which hides such cursors. It names itself with `gdcl/`, and only `gapic/` counted as generated.

**The fix.** Both count.

**The test.** `the_generated_clients_of_node_and_java_hand_out_unfinished_cursors`.

**The cost.** Its long queries of a busy group can get `ABORTED`, as those of the bare API can.
