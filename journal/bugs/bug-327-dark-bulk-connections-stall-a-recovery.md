# Bug 327: dark bulk connections stall a recovery

**How it showed.** With one of the three bulk connections of each link dark, an emptied node never recovered, although every link counted as healthy.

**The cause.** Only a link's stream was watched for silence. A dark bulk connection went on being given a third of the fetches.

**The fix.** Both ends send a keep-alive on each idle bulk connection every two seconds, and a link is made again when one has brought no byte for ten. Time that the node spends on what a connection has brought is not counted as silence.

**The test.** `a_link_ends_when_one_of_its_bulk_connections_is_dark`.

**The cost.** Each idle link carries 1.5 more small packets a second in each direction. A bulk connection that stalls for ten seconds now also breaks its link's stream for a moment.
