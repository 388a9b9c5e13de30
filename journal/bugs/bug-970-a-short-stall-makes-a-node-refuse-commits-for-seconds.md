# Bug 970: a short stall makes a node refuse commits for seconds

**How it showed.** In `quorate-check --length 30m --rate 1000 --seed 425243924` at `cd3fcfb`, an ordinary transaction was refused for `commit/quota` while no fault was active, which breaks G19.
Its node's log shows a worker with turns of 81 and 92 ms on full cores, whose disk and links were quick. The worker held commits back for the next 2.2 s, and the refusal came 1.5 s into that time.
Two clusters that share four cores show the same refusal within a minute.

**The causes.** We logged every adjustment of the rate of commits in such runs, and found two.

- Two slow turns in a row cut the rate to what the worker had admitted lately. But a worker admits little while it stalls, so the rate fell below the demand, often to its floor, just before the backlog arrived.
  It then grew by only 30% a second at first. Commits waited for it for seconds while the pressure was back at a quarter of its limit, and those that waited for half a second were refused.
- A project could be only 50 ms ahead of its rate, and nothing starts between two turns. So a worker with long turns admitted only a part of its rate: 162 kB a second of 573 in one turn of 216 ms.

**The fix.** The limit on commits ends together with the excess pressure, until such excesses have lasted for a second in all. After that the control law is as before, and the worker earns that second back in five without a limit.
And a project may be as far ahead of an adaptive rate as the worker's last turn was long, up to 250 ms.

**The tests** are `a_worker_that_stalls_now_and_then_refuses_no_commit_once_it_runs_again` and `a_worker_with_long_turns_admits_commits_at_its_whole_rate`, in simulated time.
Without the fix, the first has 195 commits refused after one stall, and the second admits 30 a second in place of 50.

**What remains.** A worker that stays short of processor time is overloaded, and still sheds commits. That is part of [bug 972](bug-972-a-starved-node-refuses-ordinary-commits.md).

**The cost.** During the first second of a real overload, the limit may be lifted and set again several times. The simulated disk of [the control law's test](../speed/one-admission-control.md) still takes 1,957 commits a second,
with delays of up to 242 ms. We have not repeated the benchmarks of overload.
