# Bug 1250: a throttled replica falls behind for good, and stops its group

No answer was wrong. This is the likely cause of known issue 1083, whose own run could not be repeated.

**How it showed.** One group took a commit of 20,000 entities each second, and another project read one entity a second in eu-east. That node
alone held the first project's long applies to their share, and fell further behind with every commit. When two other regions went dark, the group
could be neither written nor read until eu-east had worked off its backlog, still at its share.

**The cause.** A pause before a long apply limits a project only by keeping its writer waiting. But each node decides on its pauses by itself, from its own
neighbours and its own speed, and the writer waits only for a majority. At any other replica the pause saves no work, and only puts it off without bound.
Slower cores are enough for that, since a longer apply is charged more than in proportion. And nothing counted the backlog: `is_behind` counted jobs, and a group has one at a time.

**The fix.**

- A pause ends once any peer is known to have applied the entry (`Host::is_outpaced`). The entry is still charged, or replicas that took their jobs in different
  orders would multiply the share. The debt that following a peer runs up ends at 20 s.
- The replica that sets the pace refuses commits to a waiting group while its project owes more than 2 s. They would time out and be sent again, faster than the share works them off.

A commit's own replica is therefore either pausing, and refuses it, or not, and then all others follow it.

**What was considered.**

- *Ending the pause only when a majority has applied the entry.* With three throttled replicas and a writer at a fourth, every commit times out there, is sent again, and the three fall behind for good.
- *Counting a group's entries as its backlog.* The project is then behind from 16 entries on, and the replica hovers there: 16 pauses of up to 10 s each.
- *Telling peers of a node's neighbours, so that all pause alike.* It does not help a replica with slower cores. And the pause is there to spare other projects' votes. A project that has votes is a
  neighbour at all replicas of its shards already.

**The cost.** A project that only reads, in some of the regions, is no longer spared another's long applies there. They still have only three threads.

**Result.** In the case above all five replicas had applied all 30 commits when the load ended, and with two regions dark the group was written at once.

**The tests.** `catch_up/a_paced_replica_notices_that_it_is_outpaced`, `a_long_apply_waits_for_its_share_only_until_a_peer_has_gone_ahead`, and
`a_project_is_behind_while_its_pause_is_long_and_following_a_peer_leaves_no_endless_debt`.
