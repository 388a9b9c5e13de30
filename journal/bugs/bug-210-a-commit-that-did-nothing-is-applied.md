# Bug 210: a commit that "did nothing" is applied

## How it showed

A node passed a large commit to its transaction's home, which applied it. The answer was lost, and the client was told "This call did
nothing".

## The cause

Without an answer the node went on as if the call had just arrived, and its own queue of large commits refused it.

## The fix

Only a commit that will send mutations asks for that queue: one without an id, or one whose transaction is open at this worker. Any other
goes straight to the logs, and all errors of that path say that the write may still commit.

## The test

`a_commit_that_may_have_reached_its_home_is_not_refused_as_a_new_call`. That queue has since gone, so this test may meet no refusal. The one that is left on this path is for want of room, and the tests in `room.rs` send an applied commit again to full disks.

## The cost

None.
