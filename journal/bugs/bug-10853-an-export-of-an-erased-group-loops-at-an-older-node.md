# Bug 10853: an export of a once-erased group loops at an older node

**Found by** an independent review of these fixes.

**What happened.** During a rolling upgrade, `quorate export KEY` through a node of the release before never ended, if a newer node held the group.

**The cause.** The fix of bug 9101 answers with an empty page that has a `next`, which only a new node filters out. Each sequel got that page again.

**The fix.** The command knows that page too. A sequel gets bytes that are no page, so an older command fails. An empty last page would have made it leave out messages.

**The test** is `an_erased_group_lists_no_senders_and_still_takes_no_letter_twice`.

**The cost.** An older command cannot export such a key through an older node, until that node is upgraded.
