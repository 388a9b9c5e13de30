# Bug 569: `vouch` succeeds for an image from before the cluster's creation

**How it showed.** A founder's folder from before `cluster create` was put back on its running machine. `quorate vouch` exited with success, and said that the node had no recovering replica.
It changed nothing, so no write was at risk, but the operator was not told that the disk is old, or what it waits for.

**The cause.** The node marked the replicas that it founded again as lacking writes. It did not pass that evidence on to the record by which `vouch` refuses a folder.

**The fix.** It does now, and the command fails with that evidence.

**The test** is `vouching_is_refused_for_an_image_from_before_creation_on_its_running_machine`.

**The cost.** None.
