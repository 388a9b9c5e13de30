# Bug 4194: a durable counter never vouches beside a hung disk

**How it showed.** An independent review of the fixes to recovery rebooted a node with `durable_counter_dir` beside one dark region and one hung disk. No write succeeded until an operator vouched.

**The cause.** Since the fix of bug 3086, the counter vouches only if the peers are too few. One whose disk hangs keeps its link and its claim, so it was counted, and never recorded anything.

**The fix.** A replica also lacks peers while it needs one that is not healthy. That time adds up, so a peer that comes and goes does not keep it out either.

**What remains.** A healthy peer whose bulk lane alone is stuck holds the recovery up, as it does without the setting, if no other can take its place.

**The test** is `a_durable_counter_vouches_beside_a_dark_region_and_a_hung_disk`. `known_issue_4194_a_rebooted_node_is_not_held_up_by_a_stuck_bulk_lane_beside_a_dark_region` shows what remains, and is expected to fail.

**The cost.** A very slow peer now also leaves the verdict to the counter, once its claim has been heard.

**A second look left the rest as it is,** by reading alone. The transport closes a link whose bulk connection is silent for 10 s, and dials again, so only a path that keeps dropping the new ones holds a node up. The simulator's stuck lane does not model that.
Letting the counter vouch after a late page would let a restored counter pass on merely narrow links, which widens bug 3086. Sending a repeated page on the stream would put inventories ahead of votes just when links are full.
