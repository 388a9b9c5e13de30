# One queue that admits by deadline

*A call waits if it will start in time, and is otherwise refused at once. A queue that keeps refusing gets short, and retries go last.*

## The problem

A commit was refused after 0.5 s, although it may live for 4.5 s (bug 6103). Nearly every failed call beside a dead node or a dark region was such a refusal, at a healthy node, in a passing hiccup. Most of Google's clients do not repeat a refused commit.

Merely waiting longer had been tried, with the most urgent first. It took the failed calls of a doubled load for 6 s from 14,334 and 669 to 38. But at five times the load for 10 s, the writes that were done fell from 65% of saturation to 44%.

## The rules, and what each gains

1. A request may wait for three quarters of its time, in the order of arrival.
2. It joins only if the requests ahead of it, at the queue's pace, leave it that time. The pace is the best of the last seconds, since an error on that side only makes a refusal late. It is not used in a flow's first second, which may be a hiccup.
3. Each refusal shortens its flow's wait by half a request, down to 250 ms. The wait comes back while the flow is empty.
4. A refused write that comes back waits behind all new ones.

`admission/tests/queue.rs` simulates a worker that does 1,000 commits a second. Its burst of 130% for 6 s fails nothing. These runs had 28 s of overload, and then 65% of saturation. Every one did the whole rate, at twice and at five times saturation.

| | Longest wait from 8 s on | Waits are normal after | Retries go on for |
|---|---|---|---|
| 1 and 2 | 2.73 s, which was the limit on the queue's length | 8 s | 12 to 15 s |
| 1 to 3 | 250 ms | 1 s | 28 s |
| 1 to 4 | Under 500 ms | Under 5 s, for new calls | They delay no new call |

In the first two rows, the time until waits are normal counts from the last retry. Rule 2 alone gained nothing in that model, because the limit on the length came first.

In the rig, a real gateway called one stand-in node that does 4,000 calls a second, and no call was tried again.

| Load | Done a second | Failed | Read p99, ms |
|---|---|---|---|
| 1.3 times for 6 s, and then 0.65 | 3,903 | 0 | 1,507, and then 1,935 |
| Twice, from 20 s on | 3,737 | The excess | 590 |
| Five times, from 20 s on | 3,871 | The excess | 494 |
| 0.65, from 5 s after either | All | 0 | 4 |

## On real nodes

Five nodes shared one core of a very busy machine, and their gateways another. `mail` ran at 325 writes a second, then at 1,500 for 12 s, and its clients tried again for 10 s. Saturation was not searched for, and is probably 400 to 500. The machine's load changed between runs, and the last column also has other changes of that day.

| | `c604fd7e` | Rules 1 to 3 | Rules 1 to 4 |
|---|---|---|---|
| Writes done a second in the overload | 342, 564 | 179, 228 | 298, 416 |
| Reads done a second | 12,000, 11,938 | 10,928, 11,727 | 11,750, 11,720 |
| Refusals | 60,395, 45,933 | 147,384, 120,219 | 56,465, 46,270 |
| Write p50 from 5 to 10 s afterwards, ms | 285, 313 | 2,494, 929 | 421, 566 |
| Write p99 from 10 to 15 s afterwards | 373, 414 | 5,046, 4,661 | 346, 790 |

**The plan was to delete retries altogether, and that was wrong.** A refusal at once brings such a client back at once, and each return costs the node a call. So retries are still known by their hash. They have no class, window or rate any more.
Even so, these runs do not show 90% of the saturated writes, or normal latency after 5 s, and the old code did better in them. Reads go first, and nearly five times as many were served as before the overload. Measure this on a quiet machine.

## What failed

- **Giving the wait back in every period without a refusal.** Links that carried 95% of the need refuse seldom, so their queue stayed seconds long for good.
- **Expecting the queue to be short after 6 s.** An overload looks like a burst until the queue has filled. Behind a gateway's window that took 14 s in the rig. An overload that ends in that time leaves up to 3.5 s of work, which takes 10 s to clear at 65% of saturation.

## What went

Held calls, the rate of refusals, the rate of commits, the order of the newest first, and the class of retries with its window are gone. A worker's own turns, pool and disk now move the one window of commits.

With [the shares](fair-queues-in-place-of-shares.md), 23 classes became 14. The named figures in `admission`, `turn/admission.rs` and the worker's commits, evaluation, pools, tabs and vigour went from 106 to 78. That misses the aim of half.
23 of those left belong to the window's law, which guesses where a ping has waited. They can go once pongs say that. Seven belong to the law of the adaptive limits, which was tuned on real floods and was not measured again.
