# A takeover in one round trip

*Skipping Prepare breaks the model, and one for a whole shard does not pay.*

## The problem

When a region is dark, the first commit to each of its groups needs a Prepare, and so two round trips. A read-modify-write already hides that: its read needs
a round trip for a barrier, and the Prepare goes with it. That leaves the writes that read nothing, 15% of `mail`'s, once for each group and outage.

## Skipping Prepare: unsafe

Nearly all groups are idle. So let the stand-in propose at once, and let a seat accept only if it has no vote in that slot. We added that to the model of
agreement (`7c647a6`, removed by the next commit), with each number of votes that could choose such a value, and both ways in which a later leader could rank such a vote.

| Votes needed | Ranked by its ballot | Ranked below any ordinary vote |
|---|---|---|
| 3 | two values chosen | two values chosen |
| 4 | two values chosen | two values chosen |
| 5 | two values chosen | holds (42,577 states) |

A later leader may hear of the old leader's vote from one seat, and of the hasty one from the other two. Either could have been chosen with the two seats that
it has not heard. The one safe form needs the dark region's vote.

## One Prepare for a whole shard: not built

This is by reasoning only. It is safe, since it is the same Prepare made earlier: after it, a barrier shows which groups have votes in flight. But:

- It is a second kind of promise, which recovery must copy, and every vote must be checked against.
- It deposes the dark region in all its groups, not only in those that were written. A flap of one second would cost each of twelve million groups a Prepare at home afterwards.
- A shard gets one stand-in. A write from any other region then takes three one-way trips, which from Europe to America saves little over two round trips nearby.

It would save one round trip on a seventh of first writes, and add one to many more. We kept the Prepare for each group.
