# Metrics and the console

*What is measured, and what a request pays for it.*

All of this is reasoning; nothing here was settled by a trial.

**What a request pays.** Two readings of the clock and one histogram, whose handle is looked up once. Everything
else is read off the protocol's report when somebody scrapes. No label names a group, a shard or a peer node:
links are summed by region, so a node has the same series in a cluster of five or of a thousand.

**Buckets.** Doubling buckets would put the floors of 65, 70 and 95 ms in one, and an estimated median could
come out below the floor. They are 5 ms wide from 25 to 100 ms. That makes 37, so there are only two histograms
of calls, reads and commits, instead of one for each method.

**Where the console gets its figures.** A page that asked every node itself would need cross-site requests to be
allowed, and the operator's browser to reach every region. Figures kept in the store would need a majority. So
the page asks its own node, which asks the others over the links that it has. The price: from outside, a dark
region shows only as silent, and one must open its own console to see what it thinks. Nodes send running totals
and the page takes the differences, so they keep no history and an unwatched console costs nothing.

**Naming a hot group.** The protocol knows only a hash. We had planned to sample keys on the commit path; but a
hot group's rows are in memory anyway, so the name is read from its first entity when the console asks.

**The demo's buttons.** A node cannot break its own network, and should hold no code that tries. It passes the
request to the demo's Unix socket, if its configuration names one. So the buttons are behind the same token and
the same cross-site check as everything else, and the demo needs no port of its own.

**A wrong guess.** The browser test first darkened a region for ten seconds under light load, and waited to see
stale groups. It never did: the 1.2 MB that was missed arrived in under 0.6 s, between two polls. The test now
writes several seconds' worth of the catch-up budget.
