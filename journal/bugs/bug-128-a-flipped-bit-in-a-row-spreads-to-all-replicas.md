# Bug 128: a flipped bit in a row spreads to all replicas

**How it showed.** One bit was flipped in the text of a message in one node's memory. The node served "900 euros" for "100 euros"
for as long as it was watched. A transaction that marked the message as read then wrote the wrong text to all five regions.
No digest differed, and `quorate verify` passed.

**The cause.** Only files had checksums. A row waited in memory for up to five minutes before a checkpoint gave it one, and lost it
again in RocksDB's cache. Digests cover only what an entry writes.

**The fix.** Whatever holds rows now has a checksum from the moment that it is made, and every use checks it.

| What | Its checksum | If that fails |
|---|---|---|
| An overflow row, which includes index rows | Of its key and its value. It follows the value in memory, in the tables and in the cache (`group/seal.rs`) | The group is marked as damaged, and is repaired from a peer |
| The key of a changed row, or of a deletion | Its own. A search checks the keys on both sides of where it ends (`memory/changed_rows.rs`) | The same |
| A group's record | One of its rows, and in the tables one of its state | The same, unless the tables still have a sound one |
| A cached answer | Of the request, the answer and what it depends on | The query is run again |
| A page of a transfer | Of its rows | Another peer is asked, or the group is installed as damaged |
| One of RocksDB's cached blocks | Of the whole block, since [bug 451](bug-451-a-flipped-bit-in-a-cached-key-hides-a-row.md) | It is read from its file again |

A checksum in each value alone was not enough. A flipped bit in a *key* makes a search of the changed rows miss, and the read then
falls through to an older value whose checksum is good. A checkpoint would make that permanent, so it checks all changed rows once it has copied them, and
marks a group durably before it writes a bad one. A record that has failed its check is never given a new checksum.

**The tests** are in `crates/storage/tests/store/bad_memory.rs`. `bits_that_flip_at_random_give_no_wrong_answer_and_are_repaired` flips
bits in keys and values wherever the store holds them, between writes and checkpoints. `flipped_bits_under_load_give_no_wrong_answer_and_are_all_repaired`
does so in a running node.

**The cost.** Each overflow row takes 8 more bytes, and each record 16. Every read hashes the group's record and the rows that it
touches, and searches the changed rows three times in place of once. A checkpoint hashes all that it writes. This has not been measured.
Rows, records and pages have a new format.
