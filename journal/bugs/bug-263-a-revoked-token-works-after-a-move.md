# Bug 263: a revoked token works after a move

**How it showed.** A revocation became final while a shard's new node was down and two regions were dark. Those three later made a majority, which honoured the token.

**The cause.** A revocation counted the nodes that the map named as holders. The map names the old node until after the new one has taken the replica, so two such majorities need not meet.

**The fix.** There are three rules. A region counts towards a revocation only if both nodes of a replica that is changing hands have stored it. A node confirms others' lists for a shard only if its own was confirmed after it had claimed that replica. And two nodes bring their maps into step whenever they speak of tokens. So either the revocation sees the claim and reckons with the new node, or the new node's confirmation sees the revocation.

**The test.** `a_revocation_that_missed_the_target_of_a_move_does_not_count_that_region` shows the first rule, and `the_target_of_a_move_confirms_no_list_until_its_own_is_confirmed_under_its_claim` the second. `an_answer_stops_counting_when_a_newer_map_has_moved_that_replica` shows what a newer map does to a comparison, and `an_answer_about_tokens_counts_only_once_both_nodes_have_the_newer_map` shows the exchange of maps. The check with `--secure` revokes tokens during moves, and tries them with reads, commits and requests for tokens.

**The cost.** A revocation is provisional more often while replicas move or are rebuilt. A comparison takes one more round trip when the map has just changed. The messages about tokens have a new format.
