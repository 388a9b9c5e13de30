# Bug 2320: locks starve distant locks and deliveries

**How it showed.** The fix of bug 2280 kept a turn only for ordinary commits, so we suspected the others. [A trial](bug-2320-trial.patch) confirmed both.
Four clients in us-central write their own entities in the same three groups without pause, for 15 s, and a fifth works from eu-east. Each figure is from one run on four shared cores.

| The fifth client | At `5d7bdb52` | With the fix |
|---|---|---|
| None | The four commit 58 times, and fail 49 times | 121 and 0 |
| Commits to those groups | 2 commit, and 8 are aborted. The four: 36 and 46 | 12 and 0. The four: 41 and 10 |
| Sends one of them messages | The median takes 3,119 ms, and the slowest 3,948. The four: 66 and 53 | 438 and 550 ms. The four: 64 and 21 |

**The fix.** The steps of queues wait as commits do. The head also names the oldest Lock that was kept out, and younger Locks give way to it, within the same limits.
A cancellation or a Resolve ends its turn, so a transaction that has given up holds nobody up.

All of a transaction's Locks have one stamp, so its groups keep their turns for the same transaction. That is why the four gain too, which we had not expected: they used to take one group each, and cancel each other.

One place for writes and Locks together would have been simpler. But a write would then stand behind Locks that have waited for up to 3 s, and a write that runs out of time is left in doubt, where a Lock is only aborted.

**The cost.** A group stays idle while its waiter is on its way. We feared that for transactions which read what they write, since their waiter is often doomed. A first pair of 12 s runs seemed to show it, with 7.3 and 5.3 transactions a second.
Three runs each of `quorate bench span --groups 2 --seconds 40`, all at once on four cores, did not:

| In the shared phase | At `5d7bdb52` | With the fix, and that of bug 2283 |
|---|---|---|
| Transactions a second | 5.95, 5.75, 6.03 | 6.90, 6.28, 6.30 |
| Their p99, in s | 4.1, 2.6, 4.9 | 2.8, 4.1, 3.6 |
| The hot group's own writes, mean in ms | 168, 207, 182 | 152, 143, 173 |
| Failed calls | 1 | 0 |

**The tests** are `a_lock_that_was_kept_out_has_the_next_turn_unless_it_has_given_up` and `a_delivery_or_a_removal_that_was_kept_out_has_the_next_turn`.
