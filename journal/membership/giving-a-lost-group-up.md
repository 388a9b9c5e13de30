# Giving a lost group up

**The problem.** A group whose copies are all damaged was never served again. It stopped queries without an ancestor, exports and the backup for good, and kept other groups locked (bugs 3859, 3071, 3609, 3070 and 3084). Under `serve`, one bad block was enough.

**The choice.** `quorate diverged give-up` has the replica that is furthest on install an empty state at the last slot that it knows to be decided, and then chooses that copy, as `diverged keep` does. The others take it as they take any chosen copy. So no format and no rule for applying changes, and the log goes on where it was.

- Every region must answer, and none may have a sound copy that can still catch up.
- Each region first saves the entities that it can read. RocksDB does not name the key of a bad value, so that is found bit by bit, from which scans succeed.
- The state keeps what other groups rely on, as far as it can be read: the records of committed transactions, the outbox, and the marks of letters.
- All transactions that began earlier count as forgotten, so none applies twice or is called rolled back. After a crash, the running time can be 20 s behind that, and the group's writes get `UNKNOWN` for so long.

| Option that lost | Why |
|---|---|
| Serve the rows that can be read | They are no committed state: parts of transactions, and entities that a skipped block has brought back |
| An entry in the log that empties the group | It needs a new format of transactions, and a damaged replica executes nothing |
| Change the store behind the protocol's back, as mending does | It cannot raise the head, so it fails for a group of which no disk has anything left |
| Let queries skip lost groups | Answers would silently lack entities |
