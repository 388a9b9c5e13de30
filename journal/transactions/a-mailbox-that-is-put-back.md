# A mailbox that is put back

*How the mail server notices a restore or an import, which take its counters back.*

## The problem

`quorate restore --group` and `quorate import` write old entities by ordinary commits. A folder's next UID goes back (bug 3702), expunged messages return under
UIDs that no mail program asks for again, and a count of a body's copies no longer fits (bug 3701). The user's list of folders and the folders themselves can also part,
which hides a whole folder. Whatever the server stores in the group to notice this is put back too. Only the store's own records are not: versions, and the last 2,048 deletions.

## The choice

The record of deletions is exact while it lasts. It has the highest UID that was ever given, and it lists every message that has come back. So the counter is raised, those messages
get new UIDs, and the UIDVALIDITY stays. mbsync then catches up without any help.

For when the record has run out, folders and messages carry the time of their commit, by a transform. One whose version is over 10 s later was written by somebody else.
If the group has forgotten deletions since that time, such a message gets a new UID, and such a folder a new UIDVALIDITY. A false alarm only makes mail programs fetch again.

| Option that lost | Why |
|---|---|
| The commit's time alone | A version can exceed its commit's time, so it needs a margin, and misses a quick import. Every restore would also change the UIDVALIDITY, at which mbsync stops |
| The counter in a second group | Every `APPEND` would lock the mailbox against deliveries, and an import of the project takes that group back too |
| UIDs from the clock | 32 bits do not hold a `COPY` of thousands in each second |
| A sum of the folder's UIDs | It tells that some message has come back, but not which |

## What remains

- A state is missed if it is put back within 10 s of being written, and the group has over 2,048 deletions before the folder is next used. So is one that `729cc945` wrote, after that many deletions, since it has no time.
- A restored or salvaged *cluster* keeps its versions and shows no deletions. The server can notice that only once the store records the versions that were given up (bug 3055).
- A folder that is renamed to a deleted one's name may have a lower UIDVALIDITY than that had. It does differ. Raising it would make every rename a new download.
- `SEARCH SMALLER 0` matches everything, since go-imap passes it on as no criterion.
- Bugs 4275, 4278, 4582 and 4584.

## The cost

One run each of `scripts/time_mail.py`, with the store of `729cc945` on three cores of a busy machine. Differences of a third are within the noise.

| In ms | Before | After |
|---|---|---|
| SMTP, 2 kB; 25 MB | 74; 1,966 | 72; 1,376 |
| `APPEND`, 2 kB | 84 | 82 |
| `EXPUNGE` of 20; of 10,000 | 90; 3,359 | 90; 4,366 |
| `SELECT` of 10,000 | 299 | 493 |
| `SEARCH TEXT` in 10,000 | 1,083 | 1,250 |
| `COPY` of 10,000 | 2,097 | 1,190 |
| `DELETE` of that copy | 2,784 | 10,551 |
