# The review of the fixes

*What independent reviews found in the fixes for the outside audit, and in their tests.*

Independent reviews attacked the fixes for the faults of the outside audit.

## The tests themselves (2027-01-01)

An independent review read every change to a test that existed at `ccf67b4`, and every judge that was changed after it had failed.
No assertion of that commit had been weakened without cause. Three of the new checks excused more than they should have.

- **The simulated operator hid a broken repair.** It chose a copy for any group that had stayed stopped for 8 s. With the majority's
  verdict switched off, so that no replica was ever outvoted, 0 of 400 seeds failed. Now no operator comes while a majority has executed
  the group's whole log rightly and still has it, and the same change fails 20 of 255 seeds. Switching off the repair itself, or the
  noticing, failed about one seed in seven both before and after. An operator still comes in about one in five of the runs that stop a group.
- **A stop excused too much.** A group that was stopped anywhere excused three healthy regions from serving every group, and a stop in a
  run with no planted mistake was no failure. Now only that group is excused, only if one of the three has stopped it, and a stop without a mistake fails.
- **A retired node was held to a revocation only from its next start.** It is now held to it from the moment that it logs its retirement.

Fault 13 had no test, and no test measured the memory of fault 14. Our first test for that, with 32 groups, did not notice a crude removal
of the bound (452 MiB against 244, with a limit of 600). With 96 groups the node grows by 150 MiB, and the test fails when every group answers in full.
[testing.md](../../docs/testing.md) now names the tests for each fault.

Two things that the real shard map allows are not in the simulator's stand-in for it: a rebuild beside the replacement of another seat, and
the moment between the retirement of a move's target and the holder's new claim. The membership model runs the real rules for claims.

## A careless operator (2027-01-01)

An independent review made mistakes that the audit's scripts do not make. Each finding was reproduced against the real binary, except the last.

- **A displaced original stayed refused for good.** The independent check found this. A clone that starts while its original is restarting
  looks like a move, so the peers refuse the original. After a reboot of all regions a recovery needs all four peers, so a shard stayed
  stopped. Our tests had always restarted the original by hand. Now a refused node whose folder has not moved asks the members about the other process.
  - *Simply trying again* lets the forgotten old machines of three moved nodes take over in one outage, as three old disks, which loses writes.
  - *Counting the returning disk as empty* is safe, but turns three displaced originals that have lost nothing into a salvage.
  - *Chosen:* it returns at once if the peers' tables show that the other process never voted. Otherwise each shard needs three other seats in
    good standing, and the other process must have been gone for 15 s. A clone that has voted and is deleted while two more seats recover
    therefore still needs an operator, because nobody else knows that its disk is gone. These rules are in no model.
- **The fork check parted two honest nodes**, as its journal entry feared. A node now believes a move that two other regions report. A real
  fork is still refused, since only nodes that pass the check can report. A node that was stood in for while three or more regions moved must still be emptied.
- **`vouch` accepted an original after its clone had served**, and a current read then missed an acknowledged write. The peers' tables prove
  that such a disk is old, so that is now evidence too. A crash just after a node has drawn an incarnation may give the same evidence wrongly.
- **`restore-store --from` took any store.** Another cluster's overwrote the data in all five regions. Another node's was counted twice, which lost
  a write and got three damaged stores deleted. The review of the disks found and fixed the same fault.
- **A store from before a salvage could be restored**, because it was given the newer store's table, and writes that had been given up came back.
- **A salvage got a kept store deleted** ten seconds later, when it had become the only copy of the abandoned writes. It now stays until an operator deletes it.
- **`regions` could be put in another order** in all files. The cluster served, with two regions' names exchanged. A folder is now bound to the list.
- **`counter_dir` could be inside the data folder**, where a backup would include it. That is now refused.

One risk is documented and not removed: if only one of three damaged stores is restored, the other two are deleted after the recovery.

## A bad disk (2027-01-01)

An independent review made single file operations fail, or killed the process at them: each in turn during a start and during a restore, and
at random in all five nodes under load. It found four faults, which are fixed.

- **A crash could be taken for damage.** Some 300 random failures made nodes set five intact stores aside. In four, we had deleted a segment of
  the log that the tables did not hold yet. RocksDB 11.8's atomic flush can report success as soon as an *earlier* flush ends: it pairs the
  column families with their write buffers' numbers in the order of a hash table. A long replay makes two flushes overlap, so the restart after a
  power cut or a full disk was the likeliest moment, and that comes to all regions together. A checkpoint now reads the position back from the
  tables, and flushes again until it is right. Our tests had spoiled the files of closed stores, or replayed logs too short to fill a write
  buffer. The review's own sweep of one start missed it for the same reason, and its first regression test passed without the fix.
- **`restore-store --from` took another cluster's store,** and gave it the present node's identity. Its groups had longer logs, so all five
  regions replaced their data with them. A store now records its node and its cluster's creation, and a restore refuses to mix two.
- **A disk that lacked only a revocation passed for fresh.** The freshness counter followed votes alone. After a quiet moment, a node with such a disk
  and no peers served snapshot reads to the revoked token. Storing tokens now advances the counter before it is confirmed.
- **A full `/dev/shm` made a node restart every second,** and blame its disk. It now takes the counter's room first, and waits with the right
  reason. The counter also has a checksum now, since a damaged one could read as lower and vouch for an old disk.

**The slow round of the full-disk test** (17.7 s on a starved machine) has a likely cause outside the store. A node restarts by `exec`, which waits until every
thread has been scheduled once more, and the threads for long reads run at `nice` 19. With six busy loops on each core, a killed node took 0.8 to 1.3 s
to end, against 0.02 s with those threads at normal priority. An unprivileged process cannot raise them again, so this waits for the new threads. Without
starvation, seven rounds took 0.6 to 1.2 s.

**What is left.** The fifth store lacked a table. As we read RocksDB, after a failed sync of the folder it protects the new tables, but our next change of its
options ends that protection. Three nodes that each lose their last synced frame lose that write silently, as three old disks may, although their
counters prove that they are old ([since fixed](../membership/a-disk-that-is-proved-old.md)). A restore takes each shard from one store, and does not look in the other for a group that it cannot read.

## The holder of a revoked credential (2027-01-01)

An independent review attacked a cluster that had TLS and tokens, and reproduced each of these against the real program.

- **A wiped node made a majority for a revoked token.** Three nodes stored a revocation. One was wiped, and copied its list from the two
  that had missed it. Those three confirmed each other, and the token made a new admin token and revoked another for good. An old disk did the same.
  Ignoring *empty* lists had helped for only one comparison. A list now counts only if its node is in good standing, or if all five answer,
  which is how seats recover. We did not keep a separate flag for "has been confirmed once": it could stay unset at a node whose seats had
  recovered, and so stop three healthy regions. Our tests had cut off one node at a time, and never combined that with a lost disk.
- **What only a spare knew never spread.** Nodes only fetched lists, and only from the holders of shards. A provisional revocation at a spare
  became final there, while every other node honoured the token. A comparison now also sends the partner what it lacks.
- **A token could be missing from the list.** A leaked admin token made tokens in a loop while its node was cut off. One of 66 was handed out
  although only that node had stored it, so the operator did not see it. The secret is now withheld without a majority, and listing asks every node.
- **Every certificate was a node's.** One that was made for a load balancer, as the guide said, joined as a spare and brought its own admin token.
  `quorate cert --clients-only` makes one without a node's name or the usage for callers. We did not stop trusting spares, because they serve clients.
- **A node whose own peers were down stamped no write**, even for shards whose majorities it could reach, since it asked only those peers
  for the time. It now asks other nodes of their regions as well.
- **A revoked token could vouch for an old disk** among nodes that had all missed the revocation, and so get a majority again. Those nodes look
  just like three rebooted ones that an operator must be able to vouch for, so no rule about tokens can tell them apart. A node without a
  confirmed list now also asks for a code that it writes to its log. We considered accepting only the recovery token of the node's own
  configuration file, but that costs a restart in an emergency, and that token may be the revoked one.

One fault is open, and [security.md](../../docs/security.md) describes it. A retired node's files give a lasting admin token through any node that
missed the retirement, and that takes no modified program: the holder adds a recovery token in a private cluster without TLS. We could have that
node refuse new tokens until a majority has confirmed its map, but the same key could still send it a forged map or forged votes. Closing it needs
certificates that can be revoked, or maps and grants that one peer cannot forge. Until then a stolen node key means a change of authority.

## New requests (2027-01-01)

An independent review sent requests that the audit's scripts do not. It found no way to split the replicas or to commit on a stale read.
It found four ways to cause work that no budget counted. Times are from single runs, with five nodes on six busy cores.

| Request | Before | Cause and fix | After |
|---|---|---|---|
| A transaction whose queries name 3,000 properties, after 2,000 deletions | 1 GiB at every replica and 6 s. The limit allowed ten times that | The window charged a range by its entity's bytes and values, and a deleted entity has neither. Each range now has a price | `ABORTED` in 0.8 s, 154 MiB |
| 96 callers roll back transactions that had committed 475,000 transforms each | Each call made every replica read an outcome of 7 MB in a quick apply. Another project's reads took up to 1.2 s, and memory grew by 0.5 to 0.9 GiB | Recalling was free. It now counts towards a quick apply and the entry. A node passes on only the results that the request has a use for, and charges the project for the rest. Large outcomes leave the lane of votes | With 800 callers, memory grows by about 50 MiB |
| 120 callers transform entities of 120 kB that are nested 19 deep | Another project's median write went from 69 to 1,091 ms | The work was estimated from bytes, so these applies were quick, and projects share only long ones fairly. Values now count by their nesting, and a transaction that loads or edits much is never quick | 75 ms |
| One small commit rewrites 64 MiB of such an entity | About 25 s of one thread at every replica | The same estimate. A commit now rewrites at most 16 million values, each counted once for each level | `INVALID_ARGUMENT` |

Our first fix for the third counted only the stored entity, and the same values in the request still made the median 220 ms. Our first fix
for the second charged the project after the outcome had been copied for each caller, which bounds no burst.

Our checks missed these because they looked for the most expensive request. The harmful ones here are cheap by every count that we had, or
just below a threshold, or use what an earlier request left behind. The first was in code that was minutes old.

What held: random histories of transactions, with cursors, paused batches and bounded counts, on replicas with and without a window
(`histories.rs`); floods of `AllocateIds`; and the repair of a busy group of 30 MB through a restart, a witness's lost disk and a move.

Still open, by reading only: checking a transaction's queries may take about 4 ms in a quick apply, and no project is charged for that (since fixed: [bug 890](../bugs/bug-890-checking-queries-is-charged-to-nobody.md)).
A node that gives up a seat saves its stopped groups aside on the thread that writes votes, which a very large group would hold up.

## The closing check (2027-01-01)

An independent check ran `quorate-check` with every fault and every hostile client after the other reviews had ended.
[The guarantees](../../docs/guarantees.md) have its figures. It found two faults in the way that a node restarts itself after a full disk.

- **The node could die of `SIGPIPE`.** Rust's `Command::exec` stops ignoring that signal just before it replaces the process, while other
  threads still write to clients that may have hung up. `strace` shows the order. The node now calls `execve` itself. Ignoring the signal again in
  `pre_exec` would only have shortened the gap. A supervisor would have started the node again, so nothing could be lost.
- **The node could forget a `SIGTERM`.** A graceful stop takes a second, and a restart in that second began a process that knew nothing of
  the signal. A signal now cancels the restart, or ends the process if the restart has begun.

Our tests missed both because each sent one fault at a time. The first needs a write within microseconds, so its test sends the signal itself.

A third failure was the check's own. The client `index-rows` expected an empty result after a delete that had been told `ABORTED`. It now expects
exactly the entities whose delete was refused.

The same check read the judges that the review of the tests had changed.

- `call-orders` did not hold `ABORTED`, or a read-only transaction, against a commit that was acknowledged for the *other* group. It also allowed the
  exception to promises 8 and 10 while no fault was active. Both are now judged. It would have objected wrongly to a second copy of that commit after
  an excused `Rollback`, and now counts from the first copy.
- In 4,000 seeds the simulated operator came 140 times, and never while three replicas were right and had executed the whole log themselves. In ten
  of those cases three right replicas may have executed the disputed slot, but trimmed logs or installed states kept them from proving it. The guarantees now say that this can happen.
- The exception for retired nodes that were never told is as documented. The check takes the node's own log as the evidence, so it would not notice if
  nobody ever told them. A cluster test covers that.
