# Bug 820: a row changes just before its checksum

**How it showed.** This was a part of [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md). An entity went into the digest when its transaction was decided, and got its checksum when the apply ended.
A bit that flipped in between was confirmed, had a good checksum, and was served. Index rows, undo rows and the group's version were in no digest at all. A transfer
checked each row and then gave a copy of it a new checksum, once at each end.

**The cause.** One protection ended before the next began.

**The fix** makes them overlap, by three rules.

| What | The rule |
|---|---|
| Entities, and the group's version | An apply adds up the very numbers that it puts into the digest. *After* the rows have their checksums, the sum is taken again (`Applied::is_intact`) |
| The index rows of an apply | At the same point they are worked out a second time, from the stored entities and the new ones |
| Whatever is made from rows that have a checksum: a record, undo rows, a step of an index build, a page that is sent, a page that is installed | It is made, with its checksums, until two attempts in a row are equal (`seal::twice`) |

An apply that fails its check has written nothing, and is executed again. If that fails too, the group is marked as damaged. Kept outcomes and the record of recent changes
are read only by executions, so a change in those shows in a later digest before anybody is answered.

| Option | Why not |
|---|---|
| Put index rows in the digest | Replicas do not have the same ones. Each builds its indexes at its own pace, adds automatic ones for its own queries, and numbers them itself |
| Make the digest from the rows that an apply stores | A digest is for one slot, and replicas apply different numbers of slots at a time |
| Execute every entry twice | The digest covers the execution already |

**The tests** are in `crates/storage/src/flips.rs`. Each flips a bit in the last moment before a checksum is taken. The entity crate's tests check `is_intact` after each of their applies.

The earlier test of 502 installed a page that it had rewritten and given a new checksum. That stood for this window, but no flipped bit can leave such a page any more, and nothing but
`quorate verify` can tell it from a right one. So these tests replace it.

**The cost.** Digests have changed, so a log of an older release cannot be replayed. An apply reads the rows that it replaces once more, and twice more if they have an index. It makes its undo rows and
checksums twice. Index builds, and both ends of a transfer, do their work twice. The first attempt is dropped before the second begins. None of this has been measured.
