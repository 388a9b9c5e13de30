# Replicas notice when they differ, and repair themselves

*Noticing a wrong execution within seconds, and repairing it without losing a write.*

*2027-01-01*

## The problem, and how we knew

Paxos makes replicas agree on entries. That they agree on rows rests on the code that applies the entries
being deterministic, and an outside audit showed that it was not. The replicas then differed for good, and
nothing noticed until somebody ran `quorate verify`. That command advised emptying the node that stood
alone, which had the only copy of an acknowledged write.

The design review that came with the audit listed ways in which the obvious remedies lose data. We took three
rules from it. It showed the first with tests and the third with a simulator script; the second was reasoning.

- A digest must cover outcomes *and* the entities that were written, and nothing that indexes or batching change.
- Copies must not be counted. If two replicas install a wrong state, three replicas agree on a mistake.
- A repair must not lower a replica's head, because the head stands in for the votes that it has deleted.

## How digests travel

| Option | Why, or why not |
|---|---|
| In every vote | Free of extra messages, but a group's last slot is never compared until the next write, which may be days away |
| To the next replica in a ring | A quarter of the bytes. But a replica that is behind must remember what it was told, or a pair is never compared |
| To all peers, batched once a second | The later of any two replicas tells the earlier, so nothing is remembered. About 27 bytes a slot to each peer. **Chosen** |

A replica that catches up in the background tells only one peer, since each digest costs that peer a read.

Our first version simply lost digests when a link broke. The script for "copies do not outvote the truth" showed
it: the replicas differed, the network healed, and nothing happened until the next write. A node now keeps the last
15 seconds of digests, and sends them again to a peer whose link broke. If *all* replicas restart within a second of
a wrong execution, it is still noticed only at the group's next write, or by `quorate verify`.

## Where the history is kept

To count executions, replicas must find the first slot at which they differ. We considered replicated rows, which would
cost a write for each slot. But the log of applied entries already has a record for each slot, and it holds exactly
the slots that this replica executed itself, since installing a state empties it. So each record got the digest. When that
log has been trimmed, the fork is known only to lie somewhere before the oldest common slot, and then only replicas
that have never installed a state are witnesses. That errs towards stopping.

## A stopped replica goes on applying

The review expected a stopped group to stop applying, and then needed special cases so that it would not hold back cursors
and recovery. We let it go on voting and applying, and only stop it from *telling* anybody: no reads and no outcomes. Its
state is sent only together with the stop. So cursors and recovery needed no change. Applying pauses only while a repair
fetches a state, because otherwise every state that arrived in a busy group would already be too old.

## What the simulator found

One run in four now has up to three wrong executions planted. Four of the first 100,000 seeds failed, all by getting stuck.

- **An outvoted replica was the furthest on, and the logs were gone.** It rightly sent no state, so the others could not finish
  a recovery, and one wrong group kept a whole shard out of service. A recovering seat now takes such a state as a last resort,
  keeps its own copy aside, and stops the group.
- **Overruled copies still counted as witnesses,** and outvoted the operator's choice again.
- **The operator chose a copy that was behind.** No replica may go back, so nothing could happen. The command now refuses that.

One of the next 400,000 seeds left the only sound copy behind a slot that no log held any more. The replicas did what they should:
they stopped, and replaced nothing. The simulated operator did not know that it was needed, and now does.

## Results

With real processes, a difference planted in one replica was noticed and repaired 1.9 s after the write was acknowledged
(`cargo test --release -p quorate --test cluster divergence -- --nocapture`). About a second of that is deliberate: an outvoted replica waits one
round, so that peers which have copied its state can still see where it went wrong.

## A report that was lost

Seed 894567, one of 900,000, ended with a wrong replica that went on serving. That replica had a round of questions open
about an earlier slot, and one peer was slow to answer. Meanwhile it executed a later slot wrongly. Its peers told it so, but
a report about a group that was already in dispute did nothing. The round then ended on its old answers, which all agreed. The peers
had outvoted the replica among themselves, and had no reason to speak again before the next write.

A report that arrives during a round now causes another round. The script `divergence/a_difference_is_not_lost_in_an_older_round`
fails without that. Our first thousand attempts at the script passed either way, because they crashed the slow peer, and a round
does not wait for a peer that is known to be gone.

## Details of the design, as of 2027-01-08

After 200 ms a waiting answer makes its replica ask all peers, and those that are behind fetch the slot at once. Since a copy is no second execution, a replica that has nothing of a group is sent entries instead of an unconfirmed state.
Likewise, a stale replica in a bare majority votes only once a peer has begun to send it the state from before the new slot.
A replica that has had to send an unconfirmed state gets it confirmed, and passes that on.

An operator's orders are numbered, so the later of two wins everywhere, and each peer confirms one once its stop is durable. If the chosen copy is lost before
anybody has taken it, the order lapses and the copies are compared anew (`divergence/orders.rs`).

A replica that hears another digest finds where the copies part. Each replica then rules on its own copy:

| It finds | It does |
|---|---|
| A majority of witnesses disagrees with its copy, or with the copy that its own was taken from | It stops serving the group, saves its copy aside, and installs the state of a peer that is sound |
| It differs from a copy that is not proved wrong, or two rechecks of its unconfirmed slots have failed | It stops serving the group, replaces nothing, rechecks its copy, and asks again every second |
| Nothing but silence or lag | It goes on asking until a majority has answered |

One that stopped without being outvoted serves again once a majority of witnesses confirms its copy,
all replicas agree, or an operator chooses.
