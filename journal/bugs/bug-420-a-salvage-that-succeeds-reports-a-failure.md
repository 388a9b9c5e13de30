# Bug 420: a salvage that succeeds reports a failure

2027-01-02

## How it showed

When `quorate cluster salvage` was run the moment that the emptied nodes had started, it sometimes said that a node had stopped or lost its link, and exited with an error. The shards were whole a second or two later.

## The cause

A replica takes an operator's consent only if it hears all four peers. One whose last link came up just afterwards went on refusing, and a single refusal made the shard count as lost, although another replica was salvaging it.

## The fix

A replica reports that it is salvaging, and a shard that has such a replica counts as recovering. If that replica's attempt ends, or it was not enough for a majority, the shard counts as lost again, and the command says so.

## The test

`a_shard_that_one_replica_is_salvaging_is_not_lost`.

## What it cost

Nothing.
