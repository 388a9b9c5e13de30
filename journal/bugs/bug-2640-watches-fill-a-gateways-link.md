# Bug 2640: watches fill a gateway's link

**How it showed.** An application opened 28,000 watches of one group through a gateway, on connections of their own, as the manual advised. From then on, its lookups of a large entity of that group got `UNAVAILABLE`
with `connection/bytes`, and the advice to wait. From 13,000 watches they had already been answered abroad, in 38 ms and not 5.

**The cause.** A gateway has one link to each worker, which may hold 128 MiB, and a watch was charged 10 KiB there. Other calls that fill a link soon end, but watches do not.
The same held for a client's own connection, and for a project's share of a node.

**The fix.** A watch is opened only while a quarter of each of those limits stays free. It has one charge for its whole life, which is about the 11 KB that it was measured to take.
Before, half was charged only while the gateway waited for a message, so a write that woke all watches would have let more in.
Watches also have an account of their own, since a project that holds over 256 MiB can make no large call.
And the first watches of a new connection no longer count as a stranger's for life. The first try missed both, and each failed one of the tests.

A link of their own for watches would have helped only gateways, and not with the node's limit.

**The tests** are `watches_leave_room_for_other_calls` and `many_watches_leave_a_gateway_room_for_other_calls`.
