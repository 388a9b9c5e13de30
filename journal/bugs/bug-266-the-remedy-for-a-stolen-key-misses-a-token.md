# Bug 266: the remedy for a stolen key misses a token

**How it showed.** After a change of authority the list of tokens looked clean. A node that had been away then brought the thief's token back.

**The cause.** That node had stored the token through [bug 250](bug-250-a-retired-nodes-files-give-an-admin-token.md), and the list did not say that a node was silent.

**The fix.** The fix for bug 250 drops such a token. One that was made before the retirement can still lie at a silent node, and no other node can know of it. So `quorate token list` names the nodes that did not answer, and the remedy says to empty them. The list also shows tokens that are only hearsay.

**The test.** `a_change_of_authority_serves_clients_throughout_and_names_the_node_that_was_away`, and the tests of bug 250.

**The cost.** None.
