# Bug 3075: `new-node` misses another spelling of a host

**Who found it.** [The review of the fixes at the edges](../testing/the-review-of-the-fixes-at-the-edges.md).

**How it showed.** `cluster new-node a=localhost` succeeds, although a founder has the same ports at 127.0.0.1.

**The cause.** The command compares addresses as they are written.

**The fix.** It also compares what the names resolve to, for both ports. A name that does not resolve is compared without its case and its final dot. `cluster init` still compares spellings, and `cluster create` then fails.

**The tests.** `new_node_refuses_another_spelling_of_a_taken_host`.

**The cost.** The command waits for the resolver.
