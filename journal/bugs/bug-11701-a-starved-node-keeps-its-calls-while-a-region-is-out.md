# Bug 11701: a starved node keeps its calls while a region is out

**Found by** a test in the gateway's rig, which was written for [bug 6600](bug-6600-starved-machines-fail-more-calls.md).

**How it showed.** One region was dead, and a node in another had time for half of its calls. About 7,900 of 24,000 calls failed, while three nodes were idle.

**The cause.** No home begins to give a share of its groups away while a region is out, because the stand-ins for that region would do so in turn. Only hedges left, and those are a twentieth of the calls. A real node also stands aside after two seconds if its peers' messages wait for it, which the rig's nodes do not.

**The fix.** [A call that waits for credit moves](../speed/calls-wait-for-a-nodes-credit.md) to a node that has room. While such moves were paid for as hedges are, 7,122 calls still failed. They are now free while most nodes abroad have room, and none fails.

**The test** is `a_starved_node_fails_no_call_while_another_region_is_dark`.
