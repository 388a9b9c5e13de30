# Bug 5263: an expunge during an import hides a copy

**This bug is open.**

**Found by** an independent test of the mail server.

**How it shows.** A message has been copied and flagged `\Deleted`. The user is deleted and imported, and a mail program closes the first folder meanwhile. The copy is then in no folder, until the import is run again, as the manual now says.

**The cause.** An expunge deletes the chunks that no other message names, and the import has yet to write the copy. Nothing in the store says that an import is under way.

**The options.** These were worked through, and none was built.

| Option | Why not |
|---|---|
| Leave an `Upload`, and delete the chunks an hour later | It moves the race. An operator imports a message that was expunged by mistake, and a login deletes its chunks before its entity arrives. All expunged mail would also stay stored until a later login |
| Spare the chunks while some name lacks its folder | A folder is imported before its messages |
| Count a body's copies | Bug 3701: a restore makes the count false |
| Give each copy its own chunks | It is sound, but a `COPY` must fit in one commit, and existing copies still share theirs |

**The test.** `Test_known_issue_5263_an_expunge_during_an_import_spares_the_bytes_of_a_copy` is expected to fail. It also shows that a second import mends it.
