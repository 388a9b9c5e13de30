# Bug 10004: a slow region's clients hold up a popular entity

**Who found it.** An independent test of the core.

**How it showed.** Four healthy regions made 78 increments a second of one entity. When a fifth region, whose two clients read and wrote that entity, became 700 ms slower, they made 21.

**The cause.** A turn lasts longer by the round trip to its client, and holds back all other writes of the entity. The next such turn began at once, so the slow region held the entity for most of the time.

**The fix.** Once the turn of a client that is over 200 ms away has kept somebody else waiting, no such client gets one for four times as long. Distant clients that are alone still take turns without a pause. To give them no turns at all would starve them, as version 14 did.

**The test** is the script `turns/a_distant_client_holds_an_entity_for_a_fifth_of_the_time`.

**The cost.** While others write the entity, the slow region gets about one update of it in four seconds, and some of its transactions are aborted.
