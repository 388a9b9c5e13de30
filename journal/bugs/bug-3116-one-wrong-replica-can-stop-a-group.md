# Bug 3116: one wrong replica can stop a group

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** The manual of `c64d4c4` said that one wrong replica can stop a group until an operator chooses, if the logs have been trimmed. It also said that a replica which takes a peer's state before a difference is known may not save its own. `a10b2712` cut both, and the audit found no fix for either.

**The cause.** Two replicas that are behind the trimmed logs take the wrong replica's state while the two right ones are away. Their rechecks stop the group. When all are back, three copies are wrong and two are right, so neither side has a majority of executions.

**What is left.** Counting failed rechecks as witnesses would need their digests in the histories, which is a new message. It was not tried. In the second case, a copy that is replaced has had nothing confirmed beyond the state that replaces it, so no acknowledged write is lost.

**An attempt.** [This patch](bug-3116.patch) lets two witnesses outvote copies that have failed their rechecks, once all regions answer. It passes the test below, but three tests of `sim/tests/confirm.rs` then fail. One finds such copies outvoted where it requires them stopped, and the others were not traced. So it was undone.

**The tests.** `known_issue_3116_one_wrong_replica_stops_no_group_once_all_regions_are_back`, which is expected to fail.
