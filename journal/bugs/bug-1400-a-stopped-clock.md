# Bug 1400: a node whose clock stood still undoes a later write, and gives stale reads

## How it showed

A hypervisor that pauses a machine may stop all its clocks, and QEMU does. After such a pause of 12 s, in which the peers' packets were lost, an independent review got 20 stale current reads of 20,
and an abandoned commit overwrote a later, acknowledged one. [Bug 523](bug-523-a-suspended-machine-sends-old-commits.md) had relied on the boot clock counting every pause.

## Noticing it

A pong was sent after its ping, so it bounds the peer's clock from above (`Yardstick`). A later reading that exceeds the bound by 250 ms proves that this node has lost time. Pings, pongs and the answers to calls are all checked.

- `PeerClock`'s lower bound would not do: a link that stops being slow looks the same as a pause.
- Yardsticks outlast sessions, which a long pause ends. Readings name their machine's boot, so a peer's restart keeps the comparison, and its reboot or move is not taken for a pause.
- The 5% for drift is allowed only for the time in which some peer was heard. Otherwise ten minutes of partition would hide a pause of 30 s. Clocks that really drift that much can cause a false alarm after a silence, which costs only retries.

## What the node does

The host drops its leases and its waiting writes, and ignores the answers to its earlier pings. It counts its standstills, and a forwarded write names the count under which its deadline was worked out. So a forward that arrives later is void too.

The process sets `uptime()` forward by the lost time. From then on the pause looks like a suspension, and the rules for that apply unchanged: deadlines in queues and in calls between nodes have passed,
the confirmation of tokens has lapsed, and clients' connections are closed unread.

Our first plan was to set the one clock forward for everything. That is unsafe: a grant that was given between waking and noticing would seem to have run out. So hosts keep the plain `boot_clock()`, and so does the running time.
Restarting the process would also have worked, but costs seconds and the caches for each live migration.

## Why the abandoned write cannot apply

Say that a later write was acknowledged during the pause. Then another ballot leads, and the old write has three ways to go:

1. The node proposes it under its old ballot, before it has heard anybody. That entry does not follow the log that was chosen, so it is never executed (`SameLogBefore`).
2. It forwards it by an old reading of the leader's clock. By that, the deadline passed long ago.
3. It campaigns, or reads the leader's clock anew. Both need messages that were sent after the pause, and those follow a ping in the stream, or are a reading themselves.

## Stamped reads

A read under a lease hears no peer, so the gateway lends its clock. It sends a reading *N* of the node's clock, and the time *e* since it asked for that. A grant counts only if its ping was sent after *N*, and it lasts beyond *N* + 1.05 *e*.
A pause after *N* is within *e*, and one before *N* is before the ping. The stamp binds only its own read, so a client's lie slows nobody else. A read that is passed to another node takes a barrier.

## What remains

Between waking and hearing a peer, a node sees exactly what it would have seen without a pause. No rule can act in that time, short of a round trip before every read and every proposal.

- A current read can be stale for the rest of the lease, if the gateway or node that stamped it was paused with this one.
- A revoked token is honoured for the rest of five seconds. It sees no data that is newer than the pause, and its writes meet the three cases above. A stamp would not help, since a thief would forge it.
- A leader that nobody has replaced may order an abandoned commit after one that reached it during the pause or just after. It does not acknowledge the second, but a vote cannot be taken back.
- A pause of under 250 ms and a round trip is not noticed, and lengthens deadlines by as much.
- A peer whose clock the node has not read since that peer's boot shows nothing. If it is heard first, a write can go through it.

## The tests

Each of the five rules has a script in `sim/tests/scripts/clocks` that breaks a promise without it. One random run in nine freezes machines, with the allowances above (`sim/world/standstill.rs`). None of 66,000 seeds failed, and 5,716 noticed a standstill.
`commits_from_before_a_standstill_of_all_clocks_do_not_undo_a_later_write` preloads a library that takes a pause out of a real node's clocks. We have not tried a real hypervisor.

## Through a neighbour

[The check](../testing/checking-watches-queues-and-banks.md) got one stale current read at `960ccf74`, from a node that had not been paused. That had just joined, and its region's other node had woken 0.30 s before, and noticed its standstill 0.06 s later.
A node put no stamp on a direct caller's read that it passed on, so keeping callers away from the paused node was not enough.

**Now every call between nodes has a stamp** in its header, made by the gateway's code (`transport/readings.rs`). The callee gives it to a read that has none, and to the reads of a call that is passed to its transaction's home.
Queries without an ancestor, their guards, watches and the surveys of exports need none. Each passes a barrier first, so a lease that it uses afterwards can only add to what it knows.

| Option | Verdict |
|---|---|
| Every read that is passed on takes a barrier | With *n* nodes in a region, all but one in *n* direct reads would take a round trip between regions |
| Take the readings from the answers to calls | A slow answer or a rare call gives an old reading, whose allowance for drift outlasts the lease |
| **Each connection reads its peer's clock once a second** | It replaces the timed calls and the pings that kept connections warm. A call has about 15 bytes more |

A connection's reads take barriers for its first half second, and so does a read that is passed on twice.
The test is `a_node_whose_clocks_stood_still_gives_no_stale_read_through_its_neighbour`.

We looked again for a rule for those who call the paused node itself, and found none. A Datastore request carries no time, and the node's kernel stamps arriving packets with the clock that stood still.

**The stale reads can last 1 s.** In the check's run of seed 777135728 at `1380228e`, a node answered two direct reads stale, 0.69 and 0.73 s after it woke. The known issue said 0.5 s.
But `on_ping` doubles a grant while links or cores are full. That is the only way to such a lease that we found by reading, since the record shows no grants.

## Direct callers

A review of the promises did not accept that: a pause may cost time, but never a right answer. The rule that we had not found is to give up the lease. **A read without a stamp takes a barrier** (`LeaseNeedsStamp`).
It is in `Host::read`, so it also covers the node's own reads, such as those of watches, queues and locks.

| Option | Verdict |
|---|---|
| An unstamped read uses only the first half of a long grant | It shortens the stale time, and does not end it |
| `readers = "none"` as the default | Gateways would lose their local reads too |
| **A barrier, and `trust_own_clock` for machines that cannot be paused** | Only direct callers pay |

**The cost,** in the demo's us-east, as medians of eleven JSON calls on shared cores:

| | Lookup | Query of 20 |
|---|---|---|
| Direct, before | 0.2 ms | 0.6 ms |
| Direct, now | 67 ms | 68 ms |
| Through a gateway | still local | still local |

A watch or an export that meets a group with a write under way waits for one more round trip.

**The tests** are the script `clocks/a_direct_read_relies_on_no_lease` and `a_node_whose_clocks_stood_still_gives_no_stale_read_to_a_direct_caller`. The simulator excuses a read only under the switch, which no random run with a standstill has.
The check no longer keeps its clients away from a node that wakes, and leaves that cut off for a whole second. Runs and tests that stop no clock, and are about leases, set the switch, so that their reads still use leases.

## A stamp from the paused machine

A gateway or a neighbour on the node's own machine is paused with it, so its stamp proves nothing. **Such a read now counts as a direct one** (`is_witness`). Clocks already had names, from the machine's boot. A gateway adds its own to its first frame, where earlier nodes ignore it.

The stamp still counts if the node has heard a peer of another region with that clock, and none with another. Then the whole cluster pauses at once, as the demo does.
A read that is passed on used to keep only its first stamp. Now both must hold, since the gateway may share the second node's machine.

It costs such a gateway the round trip in the table above. The test is `a_gateway_and_a_neighbour_that_were_paused_with_a_node_get_no_stale_read`, on real processes. It replaces a simulated one, since the rule is outside the protocol.
Two virtual machines that are paused together, and a container with a time namespace, are not told apart. A gateway of version 12, which names no clock, [is refused](../membership/leaving-version-12.md).

## Tokens and abandoned commits

Every current read that a woken node cannot vouch for now takes a barrier, whose pongs end the confirmation of its tokens. What is left to a revoked token is data from before the pause: by snapshot reads, or with a forged stamp.
The node is then in the very state that it would have had without a pause, in which it must answer those reads alone. So only a round trip for each snapshot read would close this, and those must stay local.

A leader that wakes is in the same position when it votes for a waiting commit. A barrier before each proposal would double the time of a write, and the pause could still fall between the two.

`known_issue_1400_a_node_that_was_paused_with_its_clocks_refuses_a_revoked_token` is expected to fail.
