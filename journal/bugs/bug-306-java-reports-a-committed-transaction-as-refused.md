# Bug 306: Java reports a committed transaction as refused

## How it showed

After an outage, `runInTransaction` threw `FAILED_PRECONDITION` or `INVALID_ARGUMENT`, which mean that nothing was written, for a
transaction that had committed.

## The cause

The client throws the error of its `Rollback` in place of the commit's, and those were the node's codes for "cannot tell" and "already
committed".

## The fix

Both are now `UNKNOWN`, as [bug 304](bug-304-ndb-applies-a-transaction-twice.md) describes.

## The test

`a_rollback_that_does_not_succeed_gets_unknown`, and `droppedAnswersApplyOnce` with the real client.

## The cost

That of bug 304.
