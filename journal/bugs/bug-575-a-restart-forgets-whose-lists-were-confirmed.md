# Bug 575: a restart forgets whose lists were confirmed

**How it showed.** An independent review ran what was left of [bug 581](bug-581-a-new-token-is-called-unknown.md). One node was cut off, the others were restarted at once, and a token was made. The first node answered it with `UNAUTHENTICATED`.

**The cause.** Nodes keep only in memory whose lists they have confirmed lately. So nobody waited for that node's confirmation to run out.

**The fix.** A node that starts assumes that it has just confirmed every member's list.

**The test** is `a_new_token_is_not_called_unknown_after_the_other_nodes_have_restarted`. It gets 401 without the fix, on a machine that restarts the nodes within five seconds.

**The cost.** While a node is silent, making a token takes up to 5.5 s just after another node has started.
