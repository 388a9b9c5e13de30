# A ceiling fences an absent leader

*How one closed time for a shard replaced a takeover and an empty entry for each group that is read.*

## The problem

A current read must keep an absent leader's old proposals from applying after it has missed them. It did that group by group, with a takeover and an empty entry, and the stand-in then became a lease region with a third slot.
A minute of reboots had 74,000 takeovers, 75,000 fences and 23,000 changes of lease regions, beside 117,000 writes. No class of admission saw that work, so the cluster refused commits in order to do it (bugs 3066 and 6101).
An unsafe trial that left the fence and the stand-ins' leases out had 129 failed calls, where the release had 6,690 to 164,477.

[A census](a-census-closes-a-shard.md) already keeps every unheard entry below a time out of a whole shard. The missing part was a bound on the absent leader's floor.

## The options

All but the last were only worked out.

| Option | What stands against it |
|---|---|
| Close the present every second, as a query without an ancestor does | It takes a census in each shard each second. And it rests on wall clocks, which is the rest of bug 3092. Reads of one group do not rest on them today |
| Bar the leader without limit, until it names its floor | A census that says "at any floor" becomes false when the leader returns. A taker that is dark by then would have a campaign drop a chosen entry. Mending that needs a term in every entry |
| Make the absent incarnation void without it | It would have to recover on its return, after every cut link |
| A leader proposes only with a floor that a majority has | Every close would stall the shard's writes for a round trip |
| The same, but up to a fixed distance beyond that floor | Floors lag by 10 to 15 s, so the distance would be as long. Each outage could put versions that far ahead |
| A ceiling that a majority has saved | It costs several syncs a second on every idle node, and a recovery must copy it |
| **A ceiling that its peers only remember** | Chosen |

The ceiling needs no disk, because a replica speaks only of an incarnation that it has heard itself. The first ceiling that it hears is above every earlier entry's floor, so it never needs what its predecessors knew.
Our first design had each answer say for how long its sender had been listening. That needed clocks, and failed for a ping that one peer answers before a question and another after it.
[protocol.md](../../docs/protocol.md#one-close-fences-all-groups-of-an-absent-leader) has the argument.

## Traps that the argument turned up

- **A process that has not heard of the upgrade obeys no ceiling.** It may be the restart of one that did. So a ping without a ceiling counts as an unlimited one.
- **A rebooted node's pings would raise its predecessor's allowance for ever.** So an allowance ends when the table changes. Without that, the seconds from a node's return until its old ballots are void would cost a census each.
- **An heir announces no ballot.** The old evidence was safe only because it went stale before an heir could begin. Ours stays fresh, so each allowance names the possible heir.
- **Ending the fence when a replica becomes level would be too early.** The healthy regions are level at once, and the rebooted one seconds later.
- **A ceiling that followed the date during an outage could never be closed once and for all.** It stands still without a majority.
- **A fixed lead starves writes** if the round trip is longer than the lead and the present keeps being closed. The lead includes the majority's delay.
- **A node that knows no date has a ceiling in 1970.** To close that would spoil a new shard's first floor, so such a ceiling is not used.

## Stand-ins' leases

A lease saves each of a stand-in's reads a barrier, which is 40 to 95 ms. It costs a slot now, and another slot and slower writes after the return. A reboot is over before that pays.
So visitors earn a lease only once their home has been away for 20 s. From then on, a group that is read again and again may also get a leader, if the cores have room, out of the budget for first reads.
Otherwise a group that is only read, such as a table of settings, would take barriers for a whole outage. The 20 s are a guess: they are longer than a reboot and its recovery in our tests.

## What it gains

`quorate bench mail` ran at 150 writes a second with 5,000 users, through gateways, while each region's node was rebooted in turn, 12 s apart. `c604fd7e` and the new code ran once, side by side on a very busy machine, so only the counts mean much.

| In 80 s | `c604fd7e` | With ceilings, and no leases for stand-ins |
|---|---|---|
| Takeovers | 5,182 | 1,534 |
| Empty entries | 3,968 | 342 |
| Changes of lease regions | 1,706 | 636 |
| Reads with a barrier | 15,202 | 19,302 |

The takeovers that are left come in two waves, as a node leaves and as it takes its written groups back. The empty entries all fall into the seconds of its return. The fence and the leases were not measured apart.

### Near saturation

`c604fd7e` and `98bc9359` alternated three times on a quiet machine, with four clusters side by side and one core for each region. `98bc9359` also [withholds leases from late peers](a-late-peer-gets-no-lease.md), and we did not measure the two apart.
We did not search for the saturation. At 3,120 writes a second, half of the runs were in trouble before any fault, so 2,470 is at least four fifths of it. No answer was wrong.

| Three runs each | `c604fd7e` | `98bc9359` |
|---|---|---|
| **A minute of reboots** at 2,470 writes a second, with 60,000 users: failed operations | 49,141; 49,202; 40,447 | 1,459; 18,064; 16,823 |
| Failed calls | 263,076; 253,687; 198,827 | 18,915; 101,420; 109,567 |
| Takeovers | 84,134; 84,074; 77,248 | 24,320; 28,276; 25,946 |
| Empty entries | 92,320; 89,592; 83,542 | 18,250; 42,054; 30,932 |
| Failed operations at 3,120 writes a second | 291,470; 148,911; 166,264 | 53,451; 73,161; 74,265 |
| **A node is dead for 16 s** at 2,470 writes a second, with 120,000 users: failed calls | 12,304; 8,702; 671 | 0; 358; 66 |
| Write p99, ms | failed; failed; 1,831 | 697; 1,165; 829 |
| Read p99, ms | 1,202; 1,004; 453 | 247; 432; 282 |
| Failed calls in the 16 s after its return | 3,432; 2,264; 603 | 60; 1,859; 896 |
| Write p99 then, ms | 2,253; 3,305; 1,559 | 1,368; 2,257; 1,989 |
| Empty entries in all | 19,152; 17,780; 16,922 | 24; 60; 12 |
| Failed operations at 3,120 writes a second, dead and back | 21,710; 17,034; 1,976 | 1,039; 5,726; 5,644 |

**So the fence all but ends the empty entries beside a dead node, and the aim of no failed call is still missed.** The node's return is no better than the noise. In the reboots, a fifth to a half of the empty entries remain.
We have not traced those. A reboot changes the table, so a transaction's read that has taken its group over needs a fence until the old ballots are void, and a saturated cluster may not get there before the next reboot.
A shard's fence that takes over 1.5 s is also given up for single groups, which adds to the load that has delayed it.

## The tests

Each of the six rules has a script that ends in a missed write without it. `sim/src/model/ceiling.rs` checks the bound in 1.06 million states with five regions and one fault, and in 44,000 with three regions and four. It has no heirs and no successors, for which there are only the argument and the simulator.

**Random runs did not notice at first when we left the close out altogether.** Their check counted from a write's deadline, which takes seven of a run's twelve seconds at most. It now also counts from the proposal, which is the protocol's own rule.
`a_fence_for_a_shard_misses_no_write_whatever_the_leaders_floor` generates scripts in which floors outrun ceilings, and finds four of the rules.

The scripts of the fence for one group now run as a cluster below version 14 would, so that they still reach it, and once more with the new rules.

## What is left

A transaction's read still takes its group over, since its write will. While a rebooted node's old ballots are not void, that read also pays an empty entry.
Queries without an ancestor still close the present by their own clock. They could use the ceilings, which would end bug 3092 and perhaps the reserve.
