# Bug 123: a committed transaction is rolled back

## How it showed

A transaction committed, and its home was lost. A commit for another group under its id was then told `ABORTED`, and `Rollback` succeeded.
An acknowledged commit without mutations was told `ABORTED` when it was sent again. The guarantees had an exception for this.

## The cause

A node that cannot reach the home did not know which group to ask. Only transactions older than 1.5 s left a record where it could look, and
that record did not name the group ([the earlier design](../network/aborted-means-in-every-group.md)).

## The fix

Every read-write transaction has a fence, which is a hidden group that its id determines (`api/datastore/fence.rs`). The home puts a
*referral* there, which names the group that decides the transaction, and sends the commit only once it knows that the referral came first.
Any other node cancels the transaction at the fence. If it meets a referral, it cancels it in that group too. The first record in each log
is final, so every node learns the same outcome. A commit without mutations is recorded like any other, but gives its group no new version.

This replaces the wait of 1.6 s, its reliance on clocks, and the detour through other regions.

Two other designs were weighed. The referral could wait for the commit, and then hold the fingerprint of bug 100 too. But that puts a round
of consensus between a transaction's read and its commit, which makes conflicts likelier, and outlasts the turn that a distant region gets
in a contended group. So the first read starts the referral. And a transaction that begins with a read could carry its group in its id, and
need no fence. But ids are not signed, so anybody could then put cancellations into another project's groups.

## The test

`a_transaction_that_has_committed_is_never_called_aborted_after_its_home_is_lost` and `a_referral_and_a_cancellation_keep_each_other_out`.
The check's `call-orders` no longer excuses anything.

## The cost

Every read-write transaction that reads or commits takes a second entry in a log, and a second outcome that is kept for half an hour. The
referral overlaps with the transaction's reads, but a read under a lease takes no time, so a quick transaction now takes two round trips. A
commit without mutations needs a majority. A project has up to eight hidden groups for each node. Commits without a transaction id cost
nothing more.

A transaction also depends on the shard of its fence. While a shard is stopped, some transactions in the groups of other shards fail with
`UNAVAILABLE`. One that is begun again draws one of the eight fences anew.

These are medians of 30 transactions of one client in us-east, on the demo:

| | Before | After |
|---|---|---|
| Read, and write | 70 ms | 137 ms |
| Only write | 69 ms | 135 ms |
| Read, and commit nothing | 1 ms | 134 ms |

In one run of `quorate bench hot --seconds 10`, the median of 80 bookings a second rose from 102 to 143 ms, and their p99 stayed near 300.
Of 80 conflicting updates a second, 12.5 got done instead of 14.8.

The figures for transactions in [the results](../speed/results-up-to-c64d4c4.md) were measured before this change.
