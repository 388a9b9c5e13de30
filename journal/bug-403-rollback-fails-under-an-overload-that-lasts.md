# Bug 403: Rollback fails under an overload that lasts

**This bug is open.**

**How it showed.** An independent check saw `Rollback` get `UNKNOWN` from an overloaded node, although the transaction never committed and a majority was in reach.
That answer is safe, but no client runs the transaction again after it.

**The cause.** A `Rollback` waits up to ten seconds for one of the places that are reserved for it, and admission control then refuses it.

**What was tried.** The fix for [bug 402](bug-402-rollback-fails-although-a-majority-can-tell.md) added that wait, which covers a burst. A node cannot hold
any number of calls, so the rest needs a cheaper way to settle many transactions at once. That has not been tried.

**The test.** `known_issue_403_every_rollback_succeeds_under_an_overload_that_lasts` is expected to fail.
