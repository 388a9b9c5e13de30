# Bug 6600: starved machines fail more calls than they did

**This bug is open.** It loses no data and gives no wrong answer.

**How it showed.** In [a rehearsal on machines that lost up to two thirds of their cores](../speed/a-fifth-of-the-peak.md), three steady runs failed 7,671 to 37,516 operations, where `b299f29f` failed 0 to 95. Nearly all were at the three gateways of the most starved machine. Writes were slower everywhere.

**Two causes were found,** and both are windows that took a lost core for a queue.

- **A gateway's credit.** A ping that was late closed its link's window. Only a single pause of 70 ms or more was excused, and not even that once the link was limited. Several short fits within one ping were not, nor were a busy node's own turns.
  Now every tick that comes late adds to its pings' *hold-up*, and so does the lag that a pong names. That makes no ping late, and the window has room for what comes in twice that time.
- **A node's window of commits** [aimed at 30 ms](../speed/beyond-saturation.md#a-worker-with-idle-time-holds-no-commits) although its worker had idle time.

| In the rig, read p99 in ms | Before | After |
|---|---|---|
| A gateway with 8,000 calls a second runs only for moments, between fits of up to 30 ms | 698 | 119 |
| The same with fits of up to 60 ms | 229 | 229 |
| A node has a tenth of its core, 4 to 8 s after that began | 224 | 149 |

The last row was the price of [the credit](../network/send-only-on-credit.md), for which its test's limit had been raised from 200 to 300 ms. It is 200 again.

**What did not reproduce it.** Fits with equally long runs between them harmed nothing, since the next ping opened the window again. We had also suspected the beats, but real machines failed as many calls without them.

**What is left.** No call failed in the rig even before, and the fix has not run on starved machines. So it is not shown that these were the causes of the failures.

**The tests** are `a_gateway_that_loses_its_core_in_fits_holds_no_call_back` and `a_worker_that_has_idle_time_holds_no_commit_for_delays_that_links_may_have`.
In `a_starved_machine_fails_no_call_while_the_others_have_just_enough_room`, one machine carries 40% of its calls and the others 120%, and about 250 calls of 180,000 failed. [Calls now wait for their node's credit](../speed/calls-wait-for-a-nodes-credit.md), or move, and none fails. The slowest still take a second, which `known_issue_6600_a_starved_machine_holds_up_no_call_while_the_others_have_just_enough_room` shows.
