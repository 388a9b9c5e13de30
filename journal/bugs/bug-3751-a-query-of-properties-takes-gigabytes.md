# Bug 3751: a query of properties takes gigabytes

**Who found it.** An independent test of guards, bad input and stress, at `729cc945`.

**How it showed.** One query of `__property__` took a node past 3,000 MiB on 6 MB of data.

**The cause.** The query spelled out the dotted name of every nested value, and looked at its room only between groups. One entity of 310 kB had 540 MB of names. A transaction's check collected names with no limit at all.

**The fix.** The names stop at their room, also within an entity. The part then counts as cut, so the query is refused, and a check aborts.

**The test.** `global_queries::neighbours::a_query_of_properties_stops_within_an_entity_whose_names_do_not_fit`. The case that showed it now peaks at 122 MiB.

**The cost.** None. Such a query was refused before too, if its node survived.
