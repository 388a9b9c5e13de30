# Bug 3075: `new-node` misses another spelling of a host

**This bug is open.**

**Who found it.** [The review of the fixes at the edges](../testing/the-review-of-the-fixes-at-the-edges.md).

**How it showed.** `cluster new-node a=localhost` succeeds, although a founder has the same ports at 127.0.0.1.

**The cause.** The command compares addresses as they are written.

**What is left.** No fix has been tried yet. It could resolve the names.

**The test** is `known_issue_3075_new_node_refuses_another_spelling_of_a_taken_host`, which is expected to fail.
