# Bug 562: a second start after an orderly stop leaves the tokens unconfirmed

**How it showed.** As in [bug 471](bug-471-an-orderly-stop-leaves-the-tokens-unconfirmed.md), a node was stopped in order beside two lost regions, and rebooted. But it was started again before it had
reached its witnesses. The three nodes that were left then answered `UNAVAILABLE` to every call that needs a confirmed list of tokens.

**The cause.** The first start stored that the list was in doubt, and kept only in memory that the witnesses could end that doubt.

**The fix.** That is stored too, with the marks of the farewells, so that the witnesses of no later stop can speak for it. It is also stored only if the one doubt is that of the reboot itself.

A process that is killed early in such a start could still lose it, which was [bug 573](bug-573-an-early-kill-leaves-the-tokens-unconfirmed.md). Its fix has moved this record from the list to the count of doubts.

**The test** is `the_witnesses_of_an_orderly_stop_bear_out_the_tokens_after_several_starts`.

**The cost.** The stored list has one more field.
