# Bug 573: a kill early in the start after an orderly stop leaves the tokens unconfirmed

**How it showed.** It is what is left of [bug 562](bug-562-a-second-start-after-an-orderly-stop-leaves-the-tokens-unconfirmed.md). A node is stopped in order beside two lost regions, rebooted, and killed before it has first stored its list of tokens.
After the next start, calls that need a confirmed list get `UNAVAILABLE` until a region returns or an operator vouches for the node. No answer is wrong.

**The cause.** The node counts the reboot as a doubt in one write, and notes in a later one that the witnesses can end that doubt. By reading, there is a second such gap:
the replicas store that the witnesses have answered about a tenth of a second before the list does.

**Why it is open.** No fix was tried. The doubt would have to be stored together with the marks of the farewells, and each replica's record would have to say which farewell its witnesses bore out.
That changes the protocol's records, for a stop that takes two lost regions and a kill within a fraction of a second.

**The test** is `known_issue_573_a_kill_early_in_the_start_after_an_orderly_stop_leaves_the_tokens_confirmed`, which is expected to fail.
