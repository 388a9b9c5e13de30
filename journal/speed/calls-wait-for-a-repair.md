# Calls wait for a repair

## The problem

After a power cut of all regions, reads were so dear that they starved the repair which would have made them cheap ([bug 9300](../bugs/bug-9300-a-cluster-under-load-stays-down-after-a-power-cut.md)).

## The decision

A gateway counts a shard as *under repair* if one of its holders has said that it is behind there, and every other has too, or is out. A call for such a shard needs a *place* at its node. Each node has at least eight, and more while its pings are quick, by the rule that paces wide commits. The other calls wait in the gateway, and go on when their shard is whole anywhere.

Among the other regions, a gateway now also prefers one that is not behind in the shard.
