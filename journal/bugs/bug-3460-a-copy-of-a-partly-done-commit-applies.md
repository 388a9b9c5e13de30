# Bug 3460: a copy of a partly done commit applies

**Who found it.** An independent test of the gateway.

**How it showed.** A commit applied in one group, and met `ALREADY_EXISTS` in another. Java gave up without reading that, and its copy applied again.

**The cause.** The gateway guessed from the error's code whether anything had been written.

**The fix.** `commit_parts` returns the effect as a value, and the words and the code follow from that.

**The test** is `a_copy_after_a_broken_connection_does_not_apply_even_if_it_overtakes_the_news`.

**The cost.** None.
