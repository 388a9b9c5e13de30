# Bug 5400: a commit's ten seconds begin late

**Found by** an independent recorder of clients' requests, as commits without an id that took over 12 s at a node that had just rebooted.

**How it showed.** A commit was sent to a node that was paused for 3.5 s, in a region that had gone dark. It was told after 13.7 s that it was in doubt, although ten are promised. We did not repeat the reboot itself.

**The cause.** The ten seconds began with the first copy. The waits for the node's start or pause, for the list of tokens and for a confirmed clock came on top.
No abandoned commit could apply late for that, by reading: the same waits already count towards a client's deadline and cancellation, and a commit that may have waited 4.5 s is refused.

**The fix.** Those waits count. The first copy keeps its 4.5 s, so a commit that has waited for over 5.5 s still ends late. A slow upload, admission and the waits of a wide commit's later groups do not count, nor does a wait for a gateway's start.

**The test.** `the_time_of_a_commit_without_an_id_includes_its_wait_for_the_node`. The commit now ends after 10.0 s.

**The cost.** Such a commit is tried for less long. A call also reads the clock twice more, which we have not measured.
