# Bug 573: a kill early in the start after an orderly stop leaves the tokens unconfirmed

**How it showed.** It was what was left of [bug 562](bug-562-a-second-start-after-an-orderly-stop-leaves-the-tokens-unconfirmed.md). A node is stopped in order beside two lost regions, rebooted, and killed before it has first stored its list of tokens.
After the next start, calls that need a confirmed list get `UNAVAILABLE` until a region returns or an operator vouches for the node. No answer is wrong.

**The cause.** The node counted the reboot as a doubt in one write, and noted in a later one that the witnesses could end that doubt. There was a second such gap:
the replicas stored that the witnesses had answered about a tenth of a second before the list did.

**The fix.** Each fact is now stored in the same write as its cause. The count of doubts is stored with the marks of the open farewells, and with the count at the stop. A replica's record says which farewell
its witnesses bore out, in the write that restores its good standing. The list is left as it was at the stop, and counts again when the two agree. Any start can work that out, so the list's own note is gone.

A start in doubt keeps only the marks that are still open. A snapshot that was taken after some witnesses had answered therefore gains nothing from their answer.

**The test** is `a_kill_early_in_the_start_after_an_orderly_stop_leaves_the_tokens_confirmed`, which covers both gaps.

**The cost.** A replica's record has up to 11 bytes more. That record, the count of doubts and the list of tokens have new formats.
