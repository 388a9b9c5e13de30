# What a deleted group leaves behind

*Why its small record is never reclaimed.*

2027-01-01

## The problem

Fault 46 of the outside audit: a group whose entities have all been deleted keeps its head, its promise and its last outcomes at every replica. That was 174 bytes, and
every recovery copies them. A thousand short-lived root entities a second would leave 5.5 TB a year in each region.

## Options

To the protocol, a group with no record is a new one: slot 0, and no promise. So dropping a record makes a replica forget what it has promised and applied.

| Option | What goes wrong |
|---|---|
| Each replica drops an empty group by itself, after a time | Three that have dropped it choose slot 1 again. A fourth, which was away, has slot 7, and ignores the new writes or hands out the old state as the newer. Acknowledged writes are lost. |
| A last entry in the log says "drop", and each replica does so when it applies that | The same, for a replica that has not applied it. And a summary would bring the group back from whichever peer is last. |
| Drop only once all five have confirmed that entry | A restored disk, or the old node of a move, still has the old log. The five also do not drop it at one moment, and a client may write in between. |
| Give each shard a *generation*, which is part of every slot, and a floor for promises. An absent group starts in the current generation | We believe that this is safe. But raising the generation is an agreement about the whole shard, which has no log. Votes, summaries, inventories, digests, entity versions and the record of outcomes would all have to carry it. |

## The choice

We keep the records, and [say so](../../docs/operations.md). Only the last option could be right, and it touches every safety rule, to save a space that is small beside the mail for which
the store is built. Data that is made and deleted at a high rate belongs under a parent that lasts, such as its user, where deleting it leaves no such record.
