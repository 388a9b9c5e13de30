# Bug 4055: a watch does not name a group that waits for a copy

**Who found it.** An independent test of clients and watches, at `729cc945`.

**How it showed.** An operator chose a region's copy of a group, and that region went dark before the others had it. Every watch with that group failed, and none named it.

**The cause.** As in [bug 4053](bug-4053-a-watch-does-not-name-a-lost-group.md), with another sort of stop.

**The fix.** That of bug 4053.

**The test.** That of bug 4053, which takes the same path. This sort of stop has no test of its own.

**The cost.** None.
