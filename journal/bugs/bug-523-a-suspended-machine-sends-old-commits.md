# Bug 523: a machine that was suspended sends commits that have long failed

## How it showed

A node's machine was suspended with a commit in progress. The client gave up, and deleted the draft elsewhere. The machine woke, and the draft came back.

## The cause

Leases and the deadlines between nodes are on the boot clock, which counts a suspension. A call's own deadline is on the monotonic clock, which does not, so the node sent the commit again.
And a suspended machine receives nothing. It misses the cancellation, and requests that were sent meanwhile arrive only when TCP repeats them, and then look new.

## The fix

Each worker compares both clocks ten times a second, and whenever it is asked (`Awake`). Once the boot clock has leapt ahead by half a second, the calls from before send no more writes, and their connections are closed
before anything more is read. Our first version compared the clocks over a connection's whole life, and so would have taken a boot clock that runs 2% fast for a suspension.

## The test

`commits_from_before_a_machine_woke_up_do_not_undo_a_later_write` pauses a node whose monotonic clock leaves the pause out. We have not tried it on a machine that is really suspended.

## The cost

Clients connect again after a suspension. Each round of a connection reads two more clocks.
