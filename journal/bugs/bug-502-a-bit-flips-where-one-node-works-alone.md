# Bug 502: a bit flips where one node works alone

**This bug is open.** It is a remainder of [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md).

**What was done.** A transaction has a checksum from its making ([503](bug-503-a-transaction-changes-before-it-is-executed.md)), and so have the keys in RocksDB's memtables ([504](bug-504-a-key-changes-in-a-memtable.md)).
A row is covered without a gap from its execution on ([820](bug-820-a-row-changes-just-before-its-checksum.md)), and so are requests and results while they wait ([821](bug-821-a-request-or-a-result-changes-while-it-waits.md)).
That includes the group and the options of a read ([988](bug-988-the-group-or-the-options-of-a-waiting-read-change.md)) and the parts of a commit's reply ([989](bug-989-a-commits-reply-changes-while-it-waits.md)).
A read is evaluated twice and a commit is decoded again ([990](bug-990-a-bit-flips-while-a-read-is-evaluated-or-a-commit-encoded.md)), and a restore compares its copy ([991](bug-991-a-row-changes-in-a-restore.md)).
A transaction that has changed is neither saved in a vote nor sent ([1015](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md)).

**What no server can fix.**

- A bit flips in a request, between its connection's check and the checksum of the decoded request. If it is a commit, the change is written to all regions.
- A bit flips in a reply, between its last check and the connection's checksum. One client gets a wrong answer. A slow client makes either window longer.

Datastore's messages have no checksum, and a flipped bit in a value leaves another valid message. Take two runs. In one, a client sends "100 euros", and a bit flips in the first
plain copy that the server has. In the other, a client sends "900 euros", and nothing flips. From then on the server is in the same state in both, so it does the same, and in the second
it must commit. The same holds for the last plain copy of a reply, since the client accepts both messages. A server can move its first and last checks outwards, but the TLS library or the
kernel always has a copy beyond them. Only a checksum from client to client ends this, and an application can keep one in a property.

The first window includes the time that a request waits as bytes, and its decoding. The second includes the time that a finished message waits for its connection. A call that is passed to its transaction's home has both windows at two nodes.
They could be made shorter, but not closed.

**A long read** used to go without its second evaluation, since insisting on it had made valid reads fail ([1020](bug-1020-a-long-read-runs-out-of-time-in-its-check.md)). That part is fixed. Once a read is told to hurry, after 0.5 s at most, it is certain where its batch will end.
So its check begins then, on a second thread (`worker/long_read.rs`), and no answer leaves without it. With a spare core that costs half a second at most. Without one, a read that takes over half of its time is refused.
On three shared cores, a count over JSON of 400 entities of 19,000 values took 0.91 and 0.95 s, against 0.77 to 0.85 before. Counts of 5 and 150 took 0.05 and 0.36 s, as before.
The tests are `a_row_that_changes_in_a_read_with_no_time_for_its_check_is_not_served` and `a_check_that_begins_when_a_read_is_hurried_gives_the_same_answer`.

**The program's own bookkeeping** is not covered either: its code, stacks, pointers and lengths, slots, ballots, the handles of transactions and blocks of ids, and the little that RocksDB holds
[outside its cache](bug-451-a-flipped-bit-in-a-cached-key-hides-a-row.md) or on the way into a memtable. Single values among these could be given checksums, and that has not been tried. It cannot be done for all, since a check
is itself code, pointers and a result in the same memory. Each check here also assumes one flip: a cell that is stuck can spoil two evaluations alike.

Memory with error correction is the remedy for all of these.

**The test** of what remains is `known_issue_502_a_request_that_changes_before_it_is_decoded_is_committed`.
