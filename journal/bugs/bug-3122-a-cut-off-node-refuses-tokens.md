# Bug 3122: a cut-off node refuses tokens

**Found by** an independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Five seconds after it has lost its majority, a node refuses snapshot reads, unless their token has `--reads-without-majority`.

**The cause.** It cannot tell whether the token has been revoked, so it must refuse, or break promise 14.

**The fix.** **This bug is open.** [A review](../testing/bugs-that-may-have-no-fix.md) found no fix. The flag lets a token's owner choose.

**The test.** `known_issue_3122_a_cut_off_node_serves_snapshot_reads_to_any_good_token` is expected to fail.

**The cost.** None.
