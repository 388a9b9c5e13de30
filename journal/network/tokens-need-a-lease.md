# A list of tokens is trusted only while a majority confirms it

*Three ways in which a revoked token lived on, and the one rule that ends them.*

2027-01-01. This partly replaces [tokens](tokens.md). [A review](../testing/the-review-of-the-fixes.md) later made the rule for a majority stricter.

## The problem

The outside audit found three ways in which a revoked token lived on. A node with an empty disk honoured the root hash in
its file until its first comparison, which was long enough to make an admin token (fault 6). A node whose fixed neighbours
had been switched off never heard of a revocation (40). A token was checked before the body, which could take two minutes (41).
They have one cause: a node acted on its list with no evidence that the list was current.

Our tests missed them because they asked whether a revocation *eventually* arrives, on five nodes that all kept their
disks, and the independent check ran without tokens. The first journal entry even names the empty disk's moment. We guessed
wrongly that a moment could do no lasting harm.

## Options (by reasoning)

| | For | Against |
|---|---|---|
| Mend each case: wait at start, ask one random node, check twice | small | an old disk or a healed partition still gives a window |
| Make changes transactions in the system group | a maker is checked against the current list | every node still needs a copy and proof that it is fresh, so a lease is needed anyway; all writes, and the commands that repair a shard, would depend on one shard's log; no revocation without a majority |
| **Keep the set that only grows, and add a lease** | one rule covers empty disks, old disks, pauses and partitions | a node that reaches only one other region no longer passes writes or current reads on |

## The design

Each second a node compares its list with the holders of one shard, drawn again about every 30 s. Holders are by definition
nodes that serve. Answers from a majority, not counting empty lists, confirm the list for 5 s from the start of the comparison.
Whatever needs a majority anyway needs that lease. A revocation that some node did not confirm waits 5.5 s, so it is in force
when the command returns. Making a token asks a majority again, and checks the maker in the step that stores the token.

Revoking must work without a majority, but a revoked admin token could then revoke all others at a node that is cut off.
So such a revocation is recorded with its author, counts only while the author is not revoked, and is made final by the
first node that holds it together with a lease.

The root hash counts only when the holders in all regions have no token. A separate setting, `recovery_token_hash`,
replaces the old way back in, which could not be told from a stale file.

The list and the shard map are stored by a thread of their own, and their messages skip the limit on forwarded requests (fault 5).

## What remains

A node that is cut off answers snapshot reads for a token that was revoked meanwhile; that is the price of serving
without a majority. A small record of each revoked token stays for ever, so a cluster can make 100,000, up from 10,000.
