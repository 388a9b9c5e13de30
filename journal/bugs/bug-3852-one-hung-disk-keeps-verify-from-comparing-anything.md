# Bug 3852: one hung disk keeps `verify` from comparing anything

**How it showed.** An independent test of the operator's tools made one node's reads hang. After two minutes the command gave no verdict, and blamed a healthy node.

**The cause.** A replica had 500 s for a question, which was longer than the operator's connection lasted.

**The fix.** A node whose disk has failed, or has not answered for 5 s, says so instead of surveying. If it cannot tell, it is left out after 100 s, and the command does not ask it again.

**The test** is `verify_leaves_out_a_node_whose_disk_hangs`.

**The cost.** None. The command still fails, since not everything was compared.
