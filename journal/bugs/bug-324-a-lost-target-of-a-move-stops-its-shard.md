# Bug 324: a lost target of a move stopped its shard

**How it showed.** The target of a move fenced the old node, lost its disk, and was passed over. After two reboots elsewhere the shard stayed down,
although every node ran.

**The cause.** The rebooted replicas needed the node that their tables named. The map gave that node no shard, so it had no replica, and never
answered.

**The fix.** A node makes an empty replica when a recovering peer names it as the holder. It may recover only if the tables still name it, and is
otherwise deleted like any superseded copy.

**The test.** The script `a_lost_target_of_a_move_answers_for_its_shard`.

**The cost.** That node may copy a shard which it then hands on.
