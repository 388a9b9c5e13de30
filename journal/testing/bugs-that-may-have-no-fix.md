# The review of the bugs that may have no fix

Each argument was checked independently, by reading the journal and the code of `729cc945`. Nothing was run, and what client libraries do is taken from the journal.
**Most arguments hold. Parts of 3110, 3108, 135 and 307 have fixes, and the explanation of 3065 is incomplete.**

## No fix exists

- **262.** After the rollback, every disk and memory is as it would be had three machines lost power before the write. That history must recover by itself (promise 13). Only a record outside those disks tells the two apart, which is `durable_counter_dir`. A gateway that remembered versions could notice some cases, but prevent none.
- **1760.** If the only peer with the proof is away, or has lost it, this is 262. To wait for that peer would let one dark node keep every rebooted node out. The other remainder, a proof that is in reach but a second late, is not impossible: a recovery without three peers in good standing could wait some seconds for its node's other partitions. That only narrows a race outside the assumptions.
- **463.** The old machines have the same disks and messages whether their images were only stored or have served. They must serve in the first case. Another identity of a volume helps only on platforms that have a stable one, and each brings more of 3117.
- **514.** The lone member sees the same after a real move of its peers as after a fork, if its own file names the fork's addresses. To refuse both would keep it out after every such move.
- **3085.** One node on an old copy has no witness. A counter outside the folder would catch a folder that is copied back on the same machine, but not an old machine or a new container. So it can be narrowed, and not fixed. It could only warn, since people copy a folder back on purpose.
- **3087.** Vouching exists for the very case that the nodes cannot decide. Two copies of one marked folder are the same bytes, a folder of `c64d4c4` has no mark, and a restored memory includes whatever would have noticed. One part can be narrowed: `prepare-move` could name the target machine. That does not tell clones of that machine apart.
- **130 and 261.** A rebooted node cannot tell its disk from an older one that has since helped the dark regions to choose a write. One old disk is within assumption B, so serving would break promise 1. Only a second record, or an operator, can tell.
- **3117.** A volume with a new name and the same bytes is just what an image looks like. This is the price of narrowing 463 and 514, and the salvage loses nothing.
- **923.** Two clocks that go back have been put right, or have gone wrong, and the nodes see the same. Durable floors make this worse: whole shards would stay ahead even after all clocks are right. The known issue's remedy must change when they are built.
- **3059.** A commit without an id has no time, and gRPC's deadline is relative. So a held commit equals a new one. Asking the client to answer a ping first would catch a closed connection, for a round trip, but a proxy answers pings itself. A gateway on loopback removes the place where a call can be held, and the manual should say so.
- **3100.** ndb's queries carry nothing that joins them, and each must be current. Closed times do not help. A read-only transaction or `server_op=True` does.
- **3102.** Comparing executions cannot find a mistake that they share. To prefer the minority would let one bad processor win, and to stop at any difference would let it stop the group. The outvoted copy is kept aside, which is all that can be done.
- **3122.** A node that is cut off cannot tell whether a token has been revoked. It must break promise 14 or refuse, and the token's flag lets its owner choose.
- **3109.** Python's second request has no end cursor, and equals a new query from a stored cursor. To stop at the old end truncates the new query, and to go on overruns the old one. So beyond one reply a refusal is right. The *earlier* refusal without an ancestor has a fix: ask again the node whose share was used up, until the reply has 4 MiB.

## A part has a fix

- **3110.** Compressed requests have nothing to do with bugs 300 to 302. They are simply not built (`api/src/server/grpc.rs` and `rest.rs`). The fix is to inflate gzip up to the limit of a request, charged to admission.
  The other refusals are right. Two first reads of Go or Node look like two honest transactions, and Python drops the id that a query returns, so no server can join those reads to the commit.
- **3108.** For Go and Python, a continuation and a stored cursor are the same bytes. If results have changed on both sides of the cursor, no answer is both current and of one state, so `ABORTED` is right.
  That argument does not cover clients that hide such cursors: Java, Node, ndb and our own commands. Their queries without an ancestor could go on at the first batch's closed time, for as long as the history lasts.

## Commits that a library sends again

A copy has the same bytes as a second commit that the program means. So no server can apply just the right ones. It can always answer "in doubt" to a suspect, and the question is only how many it must suspect.

| Bug | What a server can prevent | What the rest takes |
|---|---|---|
| 135, 307 through a gateway | Nearly all. See below | Go, Java or ndb; a commit outside a transaction; a gateway that dies before it answers; and the loss of every trace of that gateway while the application lives on |
| 135, 307 at a node | Only at too high a price. The copy may reach any node, so the group would have to doubt every equal commit until the first answer was known to be read. That takes a second slot for each write, and refuses equal increments of healthy clients | Go, Java or ndb; no gateway; a commit without an id; and a connection that breaks between the sending and the answer. Python and Node never send a copy |
| 305 | Nothing, once the client has given up. Its second run has a new id, and may have other mutations. A supervisor that holds the port and restarts the gateway prevents the fault | Java's `runInTransaction`; a commit that applies; a lost answer; and an address that stays down for all its retries and its `Rollback`, about 40 s |
| 3094 at a node | The copy that reaches the same running node. The node could list unread answers, as a gateway does | Java over HTTP; a time-out below the node's 18 s; a commit slower than that; and a copy that reaches another node, or a restarted one |
| 3094 through a gateway | Nothing narrow. A ping behind the answer would catch a client that is paused before it reads. It would not catch one that is paused between its transport's reading and its caller's | Java over gRPC, which is not its default, paused from about the answer until its deadline |

**A list that outlasts a reboot would gain almost nothing here.** A gateway listens only on loopback, so a reboot also ends the library that would send the copy. Such a list would cost a sync for each commit.
The case that matters is a list that is lost *without* a reboot, as when a container restarts with a private `/dev/shm`.

That has a cheaper fix. A gateway leaves a mark on a disk when it starts, with the boot's id, and removes it at an orderly stop. If it finds this boot's mark and no list, it doubts all commits without an id from Go, Java and ndb for two minutes.
Where no place outlives the gateway, it would have to do so at every start, which is too wide a refusal. And where one does, `--list` can name it already. So the fix guards only against a list that is deleted or misplaced.

## 3065: the simulator's check is not shown to be wrong

The report is right that the move waits under `MoveKeepsTheLastCopy`, that the manual describes this wait, and that `held_up` excuses it while `unsettled` does not.
**But that difference is intended.** `settle` runs with a simulated operator. Every eight seconds, `choose_copies` looks for a lost group whose old node has a better copy than the new one, and wipes that node. So the wait should have ended, and the report does not say why it did not.

| What a trace at `choose_copies` may show | Whose fault it is |
|---|---|
| `is_lost` is false, since the logs or votes have slots 30 to 35 | The protocol's, which fails to repair a group that can be saved |
| `a3` already has slot 29, so nothing is wiped | The protocol's. The old node has no better copy, so `unreadable_beyond` should have named its region |
| `Fault::Wipe` is refused, since three regions can spare only one disk | The simulator's |
| The old node is wiped and not started, since the map no longer names it | The simulator's, whose operator should bring it back as the manual says |

The report's words, that the old node has a readable copy, fit the first three. **Do not add the excuse to `unsettled` before those values have been printed** for seed 1799448879022268. It would hide the second case, and every later move that hangs beside a lost group.
If the simulator is at fault, mend its operator, or excuse only a wipe that was refused.
