# Bug 547: replies from other nodes wait uncounted

**How it showed.** It is what remained of [bug 542](bug-542-large-replies-take-gigabytes.md). Connections that got very little time sent bursts of 3 MB lookups, in transactions that had begun at the four other nodes. In 12 s the node grew by 750 to 1,570 MiB.

**What caused it.** A reply from another node was counted only when its connection's task next ran. Until then it waited in a channel, and nothing limited how many did.

**How it was fixed.** A read asks another node in a task of its own, which counts the reply in the class `reply` when it arrives. That goes for a call that is passed to its transaction's home, and for a read at another replica. The node now grows by about 500 MiB.

**Which test shows it.** `replies_from_other_nodes_are_counted_while_they_wait`. It covers the calls that are passed on. No test shows the same for reads at another replica.

**What the fix cost.** One task for each read at another node, and one more copy of a reply of over 16 KiB from a transaction's home. Such a read can now be refused with the limit `reply/bytes` at the node that passes it on.
