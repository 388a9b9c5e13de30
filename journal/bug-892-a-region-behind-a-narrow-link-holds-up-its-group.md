# Bug 892: a region behind a narrow link holds up its group

It is open. No answer was wrong, and no write was lost.

**How it showed.** An independent review found it beside [bug 891](bug-891-a-leader-behind-a-narrow-link-keeps-coming-back.md). A client in us-east wrote 250 kB to one group up to eight times a second, for 90 s, while eu-east was capped at 8 Mbit/s.
That region fell hundreds of slots behind. Both parts show with and without the fix of 891.

- If eu-east also read the group, it took the group over every ten to twenty seconds. Each time a write in us-east waited up to 4.4 s. That breaks promise B15.
- When us-west and eu-west then went dark, writes took eight seconds or failed, for as long as the run lasted, which was 30 to 70 s. That was so in four of four runs at `7751d7f` in which eu-east began to read late or never,
  and in two of five with the fix of 891. Ten runs that wrote less went on within 8.3 s. The group was written again within four seconds of a heal. That breaks promise G13, if such a region counts as healthy, as it does for the nodes.

**What causes it.** A read at the lagging replica waits for slots whose entries do not arrive. The group seems stalled there, so the replica campaigns. It cannot finish that either, and two seconds pass before another region takes over.

The cause of the second part is inferred from counters. The lagging replica's vote is needed, but the request for it waits on the bulk lane behind earlier entries. Each second the leader sends every undecided entry again, and clients add more.
One leader did so 131 times in ten seconds, which is three times what the link carries.

**What could be tried.** No fix has been built.

- A replica need not campaign for a slot that it knows to be decided, while a healthy peer is sending it. But such a campaign is how a slot that nobody can send is decided again (`health/a_slot_that_cannot_be_fetched_is_decided_again`), so the two cases must be told apart.
- A leader need not send a large entry again while its earlier copy still waits on that lane, and could drop the waiting copies of slots that are decided.

**The test** is `known_issue_892_a_region_that_gets_no_large_entries_leaves_its_group_to_the_others`, which is expected to fail. It shows the first part. The second has no test, because the simulator has no limit on bandwidth.
