# Bug 895: a slow region is sent no large entries

**How it showed.** An independent review of the fix of [bug 892](bug-892-a-region-behind-a-narrow-link-holds-up-its-group.md) added 2.4 s to the round trips of two regions, while two groups got four writes of 200 kB a second each. Then a third region went dark.
In two of three runs, writes failed after ten seconds. Before that fix they had taken 2.6 s at most.

**The cause.** Acknowledgements from a slow region are always more than a second late, so it was taken for one behind a narrow link, and was left to fetch most entries. It was far behind when it was needed.

**The fix.** A peer is spared only while its pings take less than half a second. In five runs of the case above, no write then took more than 2.6 s.
A peer that answers no pings does not count among those that make a majority without the laggard, since a node whose disk hangs still acknowledges entries.

**The tests** are `a_peer_whose_pings_are_late_too_is_not_spared` and `no_laggard_is_spared_in_favour_of_peers_that_do_not_answer_pings`.

**The cost.** Entries can again pile up before a link that is both narrow and slow.

**What this does not mend.** The same load was run with one region capped at 10 Mbit/s for ten seconds, after which the disks of two others hung. Writes then failed, both before the fix of 892 and with all of these fixes.
The cause was not examined. It looks like what remains of 892.
