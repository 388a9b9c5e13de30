# Bug 891: a leader behind a narrow link keeps coming back

**How it showed.** An independent review examined the [loose end](../testing/loose-ends-of-the-examination.md) of a group that is written faster than a link carries. A client in us-east wrote 250 kB at a time, and one in eu-east read the group, so eu-east led it.
The link of eu-east was then capped at 8 Mbit/s. For the next 50 s the writes took about three seconds each, and up to five, although the other four regions were healthy. That breaks promise B15. No answer was wrong.

**The cause.** A leader sends each entry to four regions, which this one could not do in time. Its pings were prompt, so it stayed healthy and kept its lease. After two seconds another region took the group over and finished the write.
The lease region then took the group back, by itself or by invitation, and the next write met the same fate. [Bug 683](bug-683-a-leader-whose-entries-get-stuck-keeps-its-group.md) had accepted that as a cost.

**The fix.** A leader that is replaced uninvited, while it holds a vote on a large entry, stands back for a minute: it does not take that group back, and declines invitations. It still takes over a group whose leader fails or stalls.
A first version also asked that the leader had waited for a second. On real nodes that took 17 s to take effect, probably because the link held up the leader's campaign, whose end starts that time anew.
In three of five runs of the case above, the writes then took about 0.5 s, with one of 3 s after a minute. In the other two eu-east fell behind, which led to bug [892](bug-892-a-region-behind-a-narrow-link-holds-up-its-group.md).

**The test** is the script `placement/a_leader_whose_entries_got_stuck_does_not_come_back_soon`. Without the fix each of its writes takes 2.9 s, and with it 70 to 140 ms.

**The cost.** After such a fault the region's own writes go through another leader for up to a minute. While the link stays narrow, the region tries again once a minute, and again after a restart,
so one write a minute in each of its groups with large writes still waits about three seconds. A leader that hands over for another reason, with a large entry in flight, stands back too.
