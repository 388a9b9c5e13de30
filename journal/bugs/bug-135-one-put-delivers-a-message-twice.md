# Bug 135: one put delivers a message twice

## How it showed

A region was dark for six seconds. One `Put` of Go's client with an incomplete key returned no error, and stored two messages.

## The cause

After 4.5 s the node answered `UNAVAILABLE`, although the commit might still apply. Clients send a commit again after that code, and a copy
without a transaction id is a new commit.

## The fix

The node itself sends such a commit again, under the id that it gave it, for up to ten seconds. If the outcome is still open, it answers
`DEADLINE_EXCEEDED`, which is retryable, but which Go and ndb leave to the program. `UNAVAILABLE` now means that this call did nothing.

**A part stays open, and no server can close it.** A client also sends the commit again when its connection breaks, and Java does after
`DEADLINE_EXCEEDED`. The copy has the same bytes as a program's second, intended commit: two equal messages, or two increments. A server
that dropped it would lose an acknowledged write in that case. Java would stop at `CANCELLED` or `UNKNOWN`, but errors of writes must be
retryable.

An independent review found that the node gave up at once if admission control refused a second way to the log while the first was in doubt. It now
goes on (`a_refusal_ends_a_commit_without_an_id_only_if_no_copy_may_apply`). It still answers before the ten seconds if the group is stopped, if
the class `stalled` is full, if the commit has waited in its socket, or if one of several groups is refused after others were written.

The copies keep [promise 15](../../docs/guarantees.md#a-write-that-failed). Each must get its slot within 4.5 s and within the ten, and none is sent once
the caller has left. The review found no late write over gRPC or HTTP, also with the node paused while its caller left.

## The test

`a_commit_without_an_id_waits_for_its_outcome_and_is_then_not_told_to_come_again`. The open part has
`known_issue_135_a_commit_without_an_id_whose_answer_is_lost_applies_twice`, which is expected to fail.

## The cost

Without a majority, such a commit fails after ten seconds instead of 4.5, and Go and ndb no longer try again by themselves.

## Through a gateway

[A gateway](../transactions/a-gateway-decides-how-a-transaction-ends.md) closes the open part for every failure of nodes and networks.
`commits_without_an_id_apply_once_and_do_not_fail_when_their_node_is_killed` and `a_librarys_copy_of_a_commit_is_not_applied_after_a_crash_or_a_hang_up` show it.
It remains for direct callers, and for a gateway that crashes and loses its list while the application lives on. [Bug 1520](bug-1520-java-sends-a-commit-in-doubt-again.md) ended Java's copy after `DEADLINE_EXCEEDED` for both.

## A list that is deleted

A cleaner of `/dev/shm` can delete the list under a running gateway. That now writes it out again within a quarter of a second (`list/deleted.rs`), and stands still for as long as the copy takes.
The test is `a_copy_does_not_apply_after_a_crash_although_the_list_had_been_deleted`.

## A list that is lost together with its gateway

`known_issue_135_a_copy_does_not_apply_after_a_gateway_has_crashed_and_lost_its_list` shows what is left, and is expected to fail.

**A mark on a disk was built, and lost.** In [the patch](bug-135-a-mark-on-a-disk.patch), a gateway leaves a file in the temporary folder until it stops in order. One that finds this boot's mark and no list doubts every commit of Go, Java and ndb outside a transaction, for two minutes.
It cannot do less, since the mark does not say which commits were sent. In that test it refused a commit that nobody had sent before, and told it that it might have been written.

The mark is also needless wherever it works. It needs a place that outlives the gateway, and `--list` can name a file in that same place. That refuses only the equal commits, and needs no sync, since the kernel keeps the file's pages.
The tests of the gateway keep their lists in the temporary folder in just that way. A pod's new container keeps no file but its volumes, and the chart puts the list in one.

**A list that outlasts a reboot was not built.** A gateway listens only on loopback, so a reboot also ends every library that could send a copy. Only a tunnel from another machine would gain from it, and each commit would have to wait for a sync.

## Nodes refuse these commits by default

From version 14, [a cluster's node refuses them](../transactions/libraries-that-repeat-commits-use-a-gateway.md) unless they come through a gateway. A direct caller meets this bug only with `allow_repeatable_commits`, or at `quorate serve`.
The test of the refusal is `a_node_refuses_exactly_the_commits_that_their_library_may_repeat_and_a_gateway_takes_them`. The tests that are expected to fail stay, for what is left.

**Since then,** `quorate serve` [keeps a commit list](../transactions/any-request-may-come-twice.md), so neither its crash nor a broken connection to it applies a commit twice. The test is `a_single_node_refuses_only_the_commits_that_may_be_copies`.

## A power cut of `quorate serve`

Its list is never synced, and is dropped after a reboot. But unlike a gateway, it may listen beyond loopback, and a library on another machine sends its copy once the node is back. The copy applied.

| Option | Verdict |
|---|---|
| Doubt all such commits for two minutes after a power cut | It costs nothing until then, but every `Put` of Go would fail for those minutes |
| Put the commit's hash in its id, and search the vote log at the start | It needs no second sync. But the log need not reach back that far, and the start would wait for the search |
| Sync the list | Its header can reach the disk before its records, and its times are those of one boot |
| **Sync the hashes of the unread commits to a table of their own** | Chosen, for a node that listens beyond loopback. Commits that wait together share a sync |

**The test** is `a_copy_from_another_machine_does_not_apply_after_a_power_cut`. It deletes the list, and so also shows that such a node no longer needs that. No test cuts the power itself.

**The cost.** A plain commit of a library that may repeat it waits for two syncs in turn. One caller's median was 1.23, 1.40 and 1.34 ms, against 0.92, 0.85 and 0.94 ms in turn before, on four quiet cores of a machine whose disk was busy. A node on loopback, which is the default, pays nothing. Nor do transactions, or the libraries that repeat nothing.
