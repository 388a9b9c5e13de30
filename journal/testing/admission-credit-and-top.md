# Admission, credit and `top`

*An independent test read fair queueing, a gateway's credit and `quorate top`, tried the tokens, and judged the tests that had been changed.*

## What it found

- **`make test` would have failed.** `a_gateways_wide_commits_wait_for_their_projects_share` still waited for a refusal that had been deleted together with the shares.
  Its successor sends 8,160 groups through a gateway beside a quiet project. It asks that both are served, and that no share is named. It cannot show that the neighbour stays quick, which only a benchmark can.
- **A gateway's queue for credit does not tell projects apart.** That was found by reading, and the manual now says it.
- Only an admin of all projects sees keys. A token for reading, one for writing, the admin of one project and no token were each refused `/admin/top`, `/admin/status` and the console. No metric had the key.
  A gateway does not pass those paths on, although it has a token of its own. `rows=0` and a number beyond 64 bits get a 400.
- One project flooded a gateway with commits of 500 groups, of 60 KB and of 200 KB, from up to 400 connections. None of another project's 259 calls through that gateway failed, and no process passed 826 MB.
  The machine was far too busy for the latencies to mean anything.

## What reading did not break

A call that waits for credit has not been sent, and the refusal reports whatever earlier copies have left in doubt. Its wait has a timer of its own, and ends when the link breaks or the node's grade worsens.
A closed window sends a ping, whose pong frees all credit before it, so only a silent node keeps it closed. Made-up projects share a bounded number of flows.

## The tests that were changed

| Test | Verdict |
|---|---|
| Those of fixed shares, paced applies, quotas of connections and the old order of retries | Their guards are gone. `admission/tests/queue.rs` asks as much of the new rules |
| Three of a gateway's full links (bug 2700) | The rig's narrow links replace them, and the test that was expected to fail now passes with its bound unchanged |
| `connections_keep_their_share_of_a_worker_whose_turns_are_long` | Strangers now have the bounds of new connections: a shorter wait, but a turn of 100 ms where it was 60 |
| `a_worker_with_long_turns_admits_commits_at_its_whole_rate` (bug 970) | It went with the rate. Nothing takes its place for turns of many hundred milliseconds |
| `a_project_is_behind_while_its_pause_is_long...` (bug 1250) | It went with the pauses. One group's expensive entries reach the queue one at a time, so they alone no longer make a project count as behind. We did not try what follows from that |
| `full_links_keep_their_leases_and_leaders` | It is weaker: all links are now full, where one region's were. That is the [stated price](../protocol/a-late-peer-gets-no-lease.md#the-price) of the new rule |

## Not tried

Google's clients under overload, TLS under load, expensive queries as a flood, a mixed cluster, and the check's seeds for bug 3064.

## What was restored afterwards

| Weakened or deleted | Now |
|---|---|
| The strangers' turn of 60 ms | It holds again for connections that waste time, which get a sixth of the share while they wait alone |
| The test of bug 970 | `a_worker_with_long_turns_admits_its_whole_window_of_commits_in_each` asks for 80 or 160 commits a second, where it was 50 |
| The test of bug 1250 | `long_applies_never_pause_beside_a_neighbour_and_leave_no_debt` |
| `a_commit_that_may_have_reached_its_home_is_not_refused_as_a_new_call` | It is back, and judges any refusal by what was written. It no longer waits for a full queue, since that class is gone |
| The neighbour of wide commits | The rig bounds its median read at 15 ms more |
| A starved node's read p99 of 200 ms | It holds again |
| Four seconds for a longer path to settle | They hold in seven cases of eight. The last is a known issue's test (2700) |
| A median of 200 ms on a link that carries a fifth | It is 609 ms, and a known issue's test (2700) |
| Six seconds for the onset of an overload | A known issue's test (6602) |
