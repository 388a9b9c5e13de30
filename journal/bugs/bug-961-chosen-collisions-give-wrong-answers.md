# Bug 961: keys and values that are chosen to collide give wrong answers

**How it showed.** An independent review of the fix of [bug 833](bug-833-chosen-keys-share-their-conflicts.md) went through the other uses of XXH3. It made two texts of about 400 letters that have the same hash, also in 128 bits, and five uses failed.

| What the hash stood for | What happened |
|---|---|
| An entity that a sum or an average over a projection has counted | The other entity was left out |
| The mutations of a commit ([bug 100](bug-100-a-second-commit-is-acknowledged-and-never-written.md)) | Another commit had the same fingerprint. Under the same id it would be acknowledged, and never written |
| The earlier results of a query whose snapshot is gone | One key had been replaced by the other, but the query went on, and so showed two states |
| The query that a cursor belongs to | Another query took the cursor |
| The keys of a lookup, whose order counts its replies | The lookup took 168 replies and was not refused. Python's client follows 128, and silently leaves out the rest |

**The cause.** XXH3 finds accidental changes, but anybody can compute inputs that collide. A mail service puts what strangers send into its keys and values.

**The fix.** All five use BLAKE3 (`codec::strong_hash`). A query's digest takes each result's position and version in that way, and keeps the quick hash for the rest of the row, since every write changes the version.
The other uses in `crates/entity` are checksums against flipped bits and wrong executions, or a collision costs at most a wait.

**The tests** are the five in `crates/entity/tests/entity/collisions.rs`. Each fails without the fix. The cases have not been run with real processes.

**The cost.** Fingerprints and cursors have other values and the same sizes, and deferred keys come in another order. Each commit's mutations take a slower hash at the client's node, as does each key of a lookup of over 16, and each query and each of its results take one short hash more. We have not measured that.
A commit's fingerprint has 128 bits since [bug 1017](bug-1017-two-commits-with-one-fingerprint-are-found-in-a-minute.md). So has a query's digest since [bug 1060](bug-1060-two-keys-with-one-digest-let-a-query-show-two-states.md), which also says why 64 are enough for its fingerprint.
