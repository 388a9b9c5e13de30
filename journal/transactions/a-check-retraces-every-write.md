# A query's check retraces every write

*How a node proves that a transaction's query without an ancestor has had one answer all along.*

## The problem

A transaction's reads are checked at different moments. So each must have been true from its read until its check, and not only at both ends.
The check of a query without an ancestor had two states of each changed group, and the record of recent changes, which names only the last slot that wrote an entity.
From those it guessed when the two ends were enough. Independent tests beat the guess in three ways: bugs [3200](../bugs/bug-3200-a-count-and-a-lookup-disagree.md), [3652](../bugs/bug-3652-a-replaced-entity-passes-for-a-new-one.md) and [3653](../bugs/bug-3653-a-query-of-properties-and-a-lookup-disagree.md).

There was a fourth, which we found by reasoning. One slot can hold several commits. If the first ends a transaction over several groups, its effects can be read elsewhere before the second undoes them here.

## Options

| Option | Why it lost |
|---|---|
| Mend the three guesses | Nothing that a group stores proves that an entity was written only once. An insert that is then replaced looks like one insert |
| Abort on any change in a second slot | Two inserts beside the results would abort a transaction. It also trusts the first slot |
| Abort on any change of the kind, as across groups an ancestor query does | A check that a value is unique would never pass while its kind is written |
| Store each entity's number of writes | A new format, a cost for every write, and it would still abort on two harmless writes |
| Have each apply hand its rows to the guards | A cost for every write, and memory that grows with the writes |
| **Execute the group's logged entries again** | Chosen |

## The rule

Every write of every commit must leave its entity's own part of the answer as it was (`entity/query/global/bearing.rs`). An entity's part is the query's answer if there were no other entity, up to where a limit has ended the real one. An intent is judged by the same function.

`Store::retrace` finds those writes as a read with a `read_time` finds its state. It executes the entries in memory, from the guard's earlier state to the last slot that has written the kind, and the logged digest proves that it has seen what the node first executed.
If the log lacks an entry, or the changes outgrow 64 MiB, nothing is proved, and the transaction is aborted.

The check of one group (`entity/check.rs`) already went by changed rows. But `__entity_group__` shows the group's version, which rises without a changed row when a message is sent or removed (bug 3655).
Such a read now also claims the version itself (`Claim::Version`). Versions only rise, so there equal ends are a proof. The transaction's home compares them, so nothing new is sent.

## The oracle

`checks::no_check_passes_a_read_whose_answer_has_changed`, in the entity crate, makes random histories, and runs each read again after every commit, also within a slot. They have several mutations of one key, parcels, sent messages, intents, and commits that undo all before them.
It judges the checks of a global query, of an intent, of a group, of provisional reads, and of the log. It also fails if a query of one kind is aborted although no entity that matched its filter was written.
In 1,500 histories, the answers of 2,003 of 12,000 global queries changed and changed back.

## What it costs

A transaction is now aborted if one commit swaps one counted entity for another, which used to pass. It is no longer aborted because a group has updated or deleted entities beside its results in two slots, or has had over 2,048 changes.

The check reads the log of each changed group. These are the times of a commit after so many groups had each gained an entity beside the query's results, in a demo of three regions on a busy machine. Each is the median of three.

| Changed groups | At a node, before | After | Through a gateway, before | After |
|---|---|---|---|---|
| 1 | 153 ms | 132 ms | 137 ms | 139 ms |
| 2,000 | 179 ms | 214 ms | 161 ms | 206 ms |
