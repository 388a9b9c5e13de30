# Bug 502: a bit flips where one node works alone

**This bug is open.** It is a remainder of [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md).

**What was done.** A transaction has a checksum from its making ([503](bug-503-a-transaction-changes-before-it-is-executed.md)), and so have the keys in RocksDB's memtables ([504](bug-504-a-key-changes-in-a-memtable.md)).
A row is covered without a gap from its execution on ([820](bug-820-a-row-changes-just-before-its-checksum.md)), and so are requests and results while they wait ([821](bug-821-a-request-or-a-result-changes-while-it-waits.md)).

**What no server can fix.**

- A bit flips in a request, between its connection's check and the checksum of the decoded request. If it is a commit, the change is written to all regions.
- A bit flips in a reply, between its last check and the connection's checksum. One client gets a wrong answer. A slow client makes either window longer.

Datastore's messages have no checksum, and a flipped bit in a value leaves another valid message. Take two runs. In one, a client sends "100 euros", and a bit flips in the first
plain copy that the server has. In the other, a client sends "900 euros", and nothing flips. From then on the server is in the same state in both, so it does the same, and in the second
it must commit. The same holds for the last plain copy of a reply, since the client accepts both messages. A server can move its first and last checks outwards, but the TLS library or the
kernel always has a copy beyond them. Only a checksum from client to client ends this, and an application can keep one in a property.

**What a server could cover, and this one does not.**

- The evaluation of a read, from checked rows to a reply with a checksum, and the encoding of a checked commit. Neither waits for anything, but a long query takes two seconds. A wrong answer to a query
  can be cached until an entity of its kind changes. To evaluate each read twice would double the cost of reads, and still leave the two windows above.
- The group that a waiting read names, and its options, such as whether it notes what it has seen. The checksum of a read covers only its keys or its query. A restore also copies rows only once.
- The parts of a commit's reply that the client's node keeps meanwhile: allocated keys, and the results of the groups that have finished first.
- The program's own bookkeeping, such as pointers, slots, ballots and blocks of ids, and the little that RocksDB holds [outside its cache](bug-451-a-flipped-bit-in-a-cached-key-hides-a-row.md) or on the way into a memtable.
- A transaction at one replica, before that saves its vote. This is the remainder of [bug 810](bug-810-replicas-that-catch-up-confirm-a-flipped-bit.md). The replica cannot tell that flip from one before the proposal, which all voters share,
  so it sends the entry to replicas that catch up. If two of them skip the transaction as it did, they outvote those that executed it rightly, and a write is lost that may have been acknowledged.
  Voters could refuse such entries, but [that can block a slot for good](bug-670-a-commit-that-replaces-very-much-cannot-be-rechecked.md).

Memory with error correction is the remedy for all of these.

**The tests** are `known_issue_502_a_request_that_changes_before_it_is_decoded_is_committed` and `known_issue_502_a_bit_that_has_flipped_before_a_vote_was_saved_is_not_sent_on`.
The second shows only that the entry is sent. The lost write follows as in bug 810, and has not been run with real processes.
