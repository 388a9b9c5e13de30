# Bug 2551: one node stops a region's hedges

**This bug is open.** It is fixed only in part. The last three rows of the table remain.
They were found by reading, and no run has shown them. `known_issue_2551_one_silent_worker_does_not_move_the_calls_of_another` shows that of the stalled core, and is expected to fail.
They stay open because each costs only time, and no run has shown that cost, so a remedy could not be judged. A gateway also cannot tell which of a node's workers a new call will need.

**How it showed.** By reading the gateway for what changes with 36 nodes in a region. It was not seen in a run.

**The cause.** When any node of its own region spoke of full links or of a backlog, a gateway sent no hedge and no second try for a second, and ended every probation there.
A starved node says so for as long as it lags by 100 ms, and among 36 machines on shared hosts, one often does.

**The fix.** That word now holds only for the node that gave it, and for its groups. With one node a region, calls to a group go as before. Links that a region's nodes share are found full by each.
The test is `a_node_that_holds_calls_back_stops_further_copies_only_of_its_own_groups`.

**The second fix.** In a calm spell of the check on starved cores, two read-only transactions were aborted just as their gateway had graded their node silent, for 20 and 130 ms. The record does not show whether one worker was silent or all.
A transaction now stays at a silent node while its own worker has been heard within 175 ms and has a majority. If it needs the silent worker too, it may wait until its deadline, where it was aborted at once.
The test is `one_silent_worker_does_not_end_the_transactions_of_another`. New calls still leave the whole node, since any of them may need another of its workers.

## What else that reading found

| | |
|---|---|
| A call | It looks at its five holders. Only one without a group, or whose holders all fail, looks at every peer |
| A tick, 50 times a second | It looks at 48 to 180 peers, and at 36 sets of holders. The number of shards counts only once a second |
| A stand-in | 33 of 36 have no link until they are needed, and then get one worker's at a time. A hedge that finds no link is lost. Left as it is |
| A stalled core | 100 ms of silence from one worker moves the calls of the whole node. Left as it is |
| The return after an outage | It is no longer gradual if any one worker of the nearest region waits for 15 ms. Left as it is |
