# Bug 5263: an expunge during an import hides a copy

**Found by** an independent test of the mail server.

**How it showed.** A message has been copied and flagged `\Deleted`. The user is deleted and imported, and a mail program closes the first folder meanwhile. The copy was then in no folder, until the import was run again.

**The cause.** An expunge deleted the chunks that no other message named, and the import had yet to write the copy. Nothing in the store says that an import is under way.

**The options.** These were worked through first, and none was built.

| Option | Why not |
|---|---|
| Leave an `Upload`, and delete the chunks an hour later | It moves the race. An operator imports a message that was expunged by mistake, and a login deletes its chunks before its entity arrives. All expunged mail would also stay stored until a later login |
| Spare the chunks while some name lacks its folder | A folder is imported before its messages |
| Count a body's copies | Bug 3701: a restore makes the count false |
| Give each copy its own chunks | It is sound, but a `COPY` must fit in one commit, and existing copies still share theirs |

**The fix** is the first option with one more condition, which `git gc` has too. An expunge leaves a `Leftover`. A login deletes its chunks once the leftover is a day old, no message names them, *and nobody has written them for a day*.
The last condition answers our objection, because an import writes the chunks. If a sweep comes before that write, the import brings them back, and if it comes after, it spares them. Both ages are versions, since an import brings back a stored date as it was.

We tried to delete old chunks at the expunge itself. One query for the user's recent chunks conflicts with every delivery, and a query for each body makes a large expunge slow, so that was not built.

**The test** is `TestTheBytesOfACopyThatIsBeingImportedAreSpared`.

**The cost.** The bytes of removed mail stay stored until the user's first login after a day. An import must take less than a day. An expunge no longer searches for other copies.
