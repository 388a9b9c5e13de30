# Bug 10850: `restore --keep-newer` brings back a stub in place of the root

**Who found it.** An independent test of the fix of bug 10600. No release has had it.

**How it showed.** A mailbox was deleted, a delivery made a bare root anew, and the operator deleted that. The restore put back the bare root, without the user's properties, and with a counter below the restored messages' numbers.

**The cause.** That fix took the root's whole last state, because it could not tell the counters from other properties.

**The fix.** The log can tell them, so only counters differ from the state at `--time`. That also works after an erasure, which had made the group forget when its root was deleted. Raising every integer that has risen would have changed those that are no counters.

**The test** is `a_root_comes_back_as_it_was_but_for_the_counters_that_newer_entities_have_passed`.
