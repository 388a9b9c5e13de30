# Bug 892: a region behind a narrow link holds up its group

The first part is fixed. The second is nearly always mended for the load that showed it, and is open for heavier ones. No answer was wrong, and no write was lost.

**How it showed.** An independent review found it beside [bug 891](bug-891-a-leader-behind-a-narrow-link-keeps-coming-back.md). A client in us-east wrote 250 kB to one group up to eight times a second, for 90 s, while eu-east was capped at 8 Mbit/s.
That region fell hundreds of slots behind. Both parts show with and without the fix of 891.

- If eu-east also read the group, it took the group over every ten to twenty seconds. Each time a write in us-east waited up to 4.4 s. That breaks promise B15.
- When us-west and eu-west then went dark, writes took eight seconds or failed, for as long as the run lasted, which was 30 to 70 s. That was so in four of four runs at `7751d7f` in which eu-east began to read late or never,
  and in two of five with the fix of 891. Ten runs that wrote less went on within 8.3 s. The group was written again within four seconds of a heal. That breaks promise G13, if such a region counts as healthy, as it does for the nodes.

**The cause of the first part.** A read at the lagging replica waited for slots whose entries did not arrive. The group seemed stalled there, so the replica campaigned, and it also accepted invitations to lead.
It could not finish its campaign either, and two seconds passed before another region took over.

**The fix.** A replica notes the slot of each peer's testimony. If every majority in reach has a replica that has applied the next slot, no campaign can decide that slot again. The replica then neither takes the group for stalled nor
accepts an invitation (`is_merely_behind`). It still campaigns if a transaction waits in its own queue, or if a peer has said that it cannot send the slot.

**The cause of the second part.** The lagging replica's vote was needed, but the request for it waited on the bulk lane. Ahead of it were all the entries that the link had not carried, the replies to fetches, and the copies that
the leader added each second. The sender could not see most of that, because it waited in the kernel and on the path.

**The fix** is in `transport/bulk.rs`. The receiver acknowledges each message of the bulk lane, so the sender knows what is on its way.

- A message takes the connection that has the fewest unacknowledged bytes.
- A large entry is not sent again while its first copy is on its way, nor while one of the group's entries from an earlier ballot has been on its way for a second.
  After a second, both rules yield if another connection is prompt ([bug 893](bug-893-an-entry-waits-for-a-connection-that-hangs.md)).
- A peer to which an entry has been on its way for a second is sent no new ones, if the prompt peers that get them make a majority with the leader. It fetches them later.
  That holds only while its pings are prompt ([bug 895](bug-895-a-slow-region-is-sent-no-large-entries.md)).

All that is ever left out is a request for a vote, which the leader repeats while it needs that vote. So safety does not depend on any of this.
The last rule must not be used without the fix of the first part: by itself it made the lagging replica campaign even when nobody read there.

In four runs of the case above, with 50 to 60 s behind the cap, no write failed. While five regions were up, none took more than 0.7 s. With two dark the slowest took 3.8 to 8.1 s.
An independent review ran it seven more times while it fixed bugs 893 to 895. In six the slowest write took 2.3 to 6.9 s. In one, some twenty seconds after the regions had gone dark, a write failed after ten seconds.

**What remains.** With entries of 500 kB, written twelve times a second before the two regions went dark, no write to that group succeeded in the next minute. Several undecided entries then share the link with catching up, and the first
takes longer than the two seconds after which a group is taken over. Each new leader sends them all again under its own ballot, and clients add more. Holding back a new ballot's entries bounds what waits, but did not end this.
When two groups were written like that, from two regions, a write of 100 kB to a third group took 49 s in one run and over a minute in another, as it did without the fix. The cause is not known.
Replies to fetches may pile up too, since one can have 8 MB, and a replica asks another peer after ten seconds.
What has not been tried is to send a group's entries one at a time over such a link, or to wait longer before a takeover while acknowledgements still come.

**The tests.** `a_region_that_gets_no_large_entries_leaves_its_group_to_the_others` shows the first part, and fails without its fix.
Each rule of the transport has a unit test. No steady test with real processes was found for the second part: the loads that were tried either passed without the fix too, or ran into what remains.
`known_issue_892_large_writes_go_on_through_a_narrow_link` shows what remains, and is expected to fail.

**The cost.** Links have two new kinds of frame, so the protocol has changed. Each bulk message costs a small acknowledgement. A region whose bulk lane is a second late must fetch entries that would have come by themselves.
