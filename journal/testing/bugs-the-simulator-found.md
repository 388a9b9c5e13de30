# Bugs that the simulator found

*And one that it missed.*

Each was fixed in the protocol. Seeds are those of the simulator as it was then, and no longer replay;
the script beside each bug is its record. See `docs/testing.md` for what is simulated.

One could have broken agreement, and one gave a false refusal. The rest left something slow or
stuck for ever, and nearly all of those were found by the last phase of a run, which
repairs everything and demands that every seat comes back and all work ends. The first 500 seeds had
54 failures, all in that phase.

## In the protocol

**0. Two entries under one ballot** (seed 3659). An inventory showed a leader's vote that was written but
not yet synced. A recovering peer copied it, a crash took it back, and the leader proposed another entry
for the same slot and ballot. Inventories now wait for the sync.
`recovery/an_inventory_shows_only_what_is_durable`

It takes a survey and a crash within one sync, and some 95,000 seeds had passed without it. So the
simulator now checks every vote, promise and inventory against the sender's durable disk as it is sent,
which needs no crash at all. With the fix taken out, 4 of the first 47 seeds fail.

**1. A node superseded by its own forgotten incarnation stayed out for ever.** An attempt at recovery
told one peer of its incarnation, and then the disk was lost. The next attempt did not ask that peer,
drew a lower one, and finished. When the peer's table spread, the node stopped, and only a mandate
against *another* node could have started it again. Now a superseded seat whose table names the node
itself recovers again. `recovery/a_forgotten_incarnation_is_not_the_end`

The first fix marked such a disk as blank, which it is not. With two real replacements under way that
made three, and recovery refused for ever (1 seed in 20,000).

**2. The replacement of a replacement never got the seat.** The map said "replace a2", but a2 had died
before it fenced anybody, so the table still named a. A mandate now displaces whoever the table names
at the time of the call. `recovery/a_replacement_can_be_replaced`

Bugs 1 and 2 together were 24 of the first 500 seeds.

**3. Two nodes fenced each other for ever** (trap 17, which mandates were meant to end). When the map
went from a to a2 and back, each held a mandate against the other. A mandate is now used up by the
incarnation that it draws. `traps/17_nobody_waits_for_ever`

**4. A node whose disk hung on reads looked healthy, and stopped a good majority.** Health watched only
the writer, and a node that cannot load a group never gets as far as writing. It went on answering
pings, so it stayed leader, and stayed the nearest source for catch-up. Its own clients were never
answered either. A node now counts its jobs; when none has come back for 700 ms, it stops answering pings
and sends waiting clients elsewhere. `health/a_hung_disk_is_a_dark_node`

**5. A fetch to a silent peer held the catch-up budget,** since each is charged for a full reply in
advance. The charge is now returned when the peer falls silent. Seen in the same seeds as bug 4.

**6. A transaction was refused, and then applied** (seed 4140; 1 in 5,000). A node gave up on a
transaction that it had forwarded, the client sent it again, and the leader's "shed" for the old copy was
taken for the answer to the new one, which the leader had accepted. Forwards now carry a serial.
`basics/a_late_refusal_is_not_for_a_later_copy`

**7. A cut from a reader to the leader cost every write 330 ms** (trap 16, found by writing its script).
The leader never waited the reader out: after 300 ms it fetched the slot from a peer that had the
reader's vote, and so never shunned it. Now a seat with clients asks its peers at once when the missing
reader is unhealthy, and a leader that does so shuns the reader. In the script, the first write takes
250 ms and later ones 70 ms. `traps/16_lease_region_that_the_leader_cannot_hear`

**8. A stalled group was never taken over if clients were less patient than 2.8 s.** The clock for "this
group gets nowhere" stops when the last client gives up. It now runs out at half the patience at most.
`health/a_leader_that_gets_nowhere_is_replaced`

**9. A state transfer waited for ever on a stuck bulk connection,** while the stream beside it kept the
peer looking fine, and the group's clients were sent elsewhere all that time. A peer that answers no
fetch for 10 s is now given up on. The first fix could choose the same peer again for ever, because its
first page, which travels in the stream, counted as progress. `catch_up/a_stuck_transfer_goes_to_another_peer`

**10. One node that could not send stopped a group for ever** (1 seed in 240,000). It alone had applied a
slot, and its disk then hung. It still answered Prepare, quickly, with "applied up to there". So each new
leader left the slot alone and tried to fetch it, although the other three had the votes to decide it
again. A Prepare in a stalled group now waits for all promises, and uses the majority that is furthest
behind. `health/a_slot_that_cannot_be_fetched_is_decided_again`

**11. A node lost its lease for ever to a grudge** (2 seeds in 600,000). A penalty is served only while the
peer is seen to be healthy. After a move, the node that had shunned it shared no shard with it, and so had
no link: it renewed the penalty for ever, and their common peers took its word. A penalty now runs out once
there has been no link for 10 s. `leases/a_penalty_ends_without_a_link`

**12. Transactions went round between two leaders for ever** (1 seed in 600,000), long after their clients had
gone. With a backlog, each handed its queue to the other, which gave every copy fresh patience and counted
it as a write from over there, and so invited the first one back. A forward now carries what is left of its
client's patience. This one has no script; the demand that all work ends is what guards it.

**13. A seat kept fetching from the one peer that could not send** (1 seed in 400,000). Each promise said "I am
further on", and that hint overrode the rotation among peers. A peer that has left a fetch unanswered now
gives no hints until there is progress. `catch_up/a_mute_peer_gives_no_hints`

**14. The cache of groups stayed over its size** until the next request. It now also shrinks once a second.

## What the protocol cannot do by itself

Runs that failed for these reasons showed what the shard map has to guarantee.

- "A move needs the other four seats in good standing" keeps no two moves apart: all pass the test, and
  then all fence. Three at once stop the shard for good, though nothing is lost. The map allows one
  at a time, by a transaction. `traps/12_five_moves_at_once`
- A move from a node that has died must become a replacement. Otherwise it waits for two rebooted
  seats, which wait for it.

## A promise from a deleted seat

Seed 59,952 of a million, at `49d5127`. A promise waited for a stalled disk. Meanwhile the seat moved away and its shard was deleted, so one write
held both, and the promise then left with nothing on the disk behind it. The node had already told its peers that it was superseded, so by our reading nobody would have counted it.
But the rule is that nothing is sent that is not saved, and deleting a shard now withdraws its messages. `recovery/a_deleted_replica_promises_nothing`

## Two more that a hung disk causes

The next million, at `1f1b138`, failed on four seeds. Neither cause gives a wrong answer.

- **A group stayed stuck** (562,373 and 580,253). A campaign in a stalled group waits for all the seats in reach, so that it can leave out one that has applied a slot and cannot
  send it. But it only counted promises, and a seat whose jobs hang still promises while it counts as out of reach. It now waits for each seat by name.
  `health/a_campaign_waits_for_each_replica_in_reach`
- **A client waited too long** (237,013 and 893,881). With all links down, nothing woke the host but its chores, once a second, so it was late to see that a load hung.
  `health/a_hung_load_is_noticed_without_links`

With its fix taken out, the first script's read ends as unavailable, and the second's client waits 1,600 ms and not 700.

## One that it missed

A healthy but distant reader was shunned again each time that its penalty ended, because the leader
counted a wait of 25 ms against it. A real cluster showed that. It costs only time, and the simulator
does not look at how long a read takes. `leases/a_distant_lease_region_gets_its_lease_back`

## Mistakes in the simulator

Each was a failure that, traced to its root, broke no promise. These are all the changes that made a
check accept something that it had refused.

- It lost a third disk, in four ways: by moving several seats in one instant, and by not counting an
  abandoned replacement that was still running, a seat that one had fenced, or a fence still on its way.
- It waited for an incarnation that only a wiped disk had ever known.
- With background catch-up turned off, it demanded no stale groups although a summary had arrived after
  their last use. It now starts its last phase again if anybody asks for a summary during it.
- It gave recovery 30 s, and a transfer of some 180 pages, one round trip each and done several times,
  needed just that. The limit is now 30 s, and half a second for each page that is installed meanwhile.
- It held a leader to a vote that was synced but never sent, after a crash before the freshness counter
  was raised and a return to a copy of the disk that matched the counter. A vote now counts once the
  counter covers it.

Someone who had not written these changes checked them, and found two of them less strict than they had to
be. The limit had grown with the pages that existed, whether or not any moved. And a vote that the counter
had missed in a crash was never counted at all, although the restarted node could speak of it. That one
was a real hole in the node too: it now raises the counter to its disk's stamp as it starts.

And one mistake made the simulator too kind: a node learned at once that its peer had crashed, even across a cut, and so
dropped its grants. That hid the case that `RestartAssumesGrants` is for.
