# A mailbox that is put back

*How the mail server notices a restore or an import, which take its counters back.*

## The problem

`quorate restore --group` and `quorate import` write old entities by ordinary commits. A folder's next UID goes back (bug 3702), expunged messages return under
UIDs that no mail program asks for again, and a count of a body's copies no longer fits (bug 3701). The user's list of folders and the folders themselves can also part,
which hides a whole folder. Whatever the server stores in the group to notice this is put back too. Only the store's own records are not: versions, and the last 2,048 deletions.

## The choice

Each folder has a *ledger*, in a group of its own: its UIDVALIDITY, a bound on its UIDs, and the UIDs that are gone. It is written before a mail program is told anything that it does not cover,
which is once in 1,000 UIDs, and after each removal. No transaction has both groups.

- **The counter** stays in the mailbox. The record of deletions proves it while that lasts. Otherwise it skips to the bound, which costs only a gap.
- **A message whose UID is gone** has come back, and gets a new one. The UIDVALIDITY stays, so mbsync catches up without any help.
- **The ledger proves itself.** Each state is a page with a higher key, whose commit deletes the page before. So an import of the whole project only adds a lower page. The highest is true if the group shows that deletion, and none of a higher page.
  A restored cluster has no record of deletions, a salvaged one refuses the query, and another cluster that imports the page never made the deletion. The folder then gets a new UIDVALIDITY.
- **A message's key has its UIDVALIDITY,** so an import never replaces other mail.

mbsync goes on after a new UIDVALIDITY if it finds most Message-IDs under their old UIDs, and would then miss mail. So a new ledger gives all messages other UIDs, and mbsync stops with its copies intact. They start above the old ledger's bound, by 65,536 and one for each second of its age. A random start was wrong ([bug 5261](../bugs/bug-5261-mbsync-fetches-nothing-after-a-second-restore.md)).
A folder of `729cc945` has no ledger, and nothing tells whether it has been put back. It gets a new UIDVALIDITY too, but keeps its UIDs. mbsync 1.4.4 went on by itself after such an upgrade.

| Option that lost | Why |
|---|---|
| The record of deletions, and after it the time of each entity's commit, compared with its version | This was the first fix. It needed a margin of 10 s and right clocks (bug 4582), changed the UIDVALIDITY of large mailboxes (4278), and saw no restore of a cluster (3055) |
| UIDs from the clock | 32 bits do not hold a `COPY` of thousands in each second. Using them only for a fresh start failed in the same way (4584, 4903) |
| The counter itself in the ledger, in one transaction with the messages ([the patch](a-mailbox-that-is-put-back.patch)) | It needs no record of the mailbox's deletions. But the test with a model took 71 s instead of 17, and beside 15 senders a `SELECT` starved for 90 s. Over two groups, reading 65 keys conflicts with every delivery, which took a further guard |
| Trusting a counter whose version equals the time in it | A salvage keeps both |
| A sum of the folder's UIDs | It tells that some message has come back, but not which |

## What remains

- A single node that is started from an older copy of its folder does not know that, so the server cannot either. Nor can it see a salvage that the store itself misses (bug 3055).
- A new UIDVALIDITY comes from the clock. It could equal a lost one only if that was still ahead of the clock after a whole cluster was restored, or if two clusters make the same user in the same second.
- A folder that is renamed to a deleted one's name may have a lower UIDVALIDITY than that had. It does differ. Raising it would make every rename a new download.
- `SEARCH SMALLER 0` matches everything, since go-imap passes it on as no criterion.

## The cost

The first fix cost this, in one run each of `scripts/time_mail.py`, with the store of `729cc945` on three cores of a busy machine. Differences of a third are within the noise.

| In ms | Before | After |
|---|---|---|
| SMTP, 2 kB; 25 MB | 74; 1,966 | 72; 1,376 |
| `APPEND`, 2 kB | 84 | 82 |
| `EXPUNGE` of 20; of 10,000 | 90; 3,359 | 90; 4,366 |
| `SELECT` of 10,000 | 299 | 493 |
| `SEARCH TEXT` in 10,000 | 1,083 | 1,250 |
| `COPY` of 10,000 | 2,097 | 1,190 |
| `DELETE` of that copy | 2,784 | 10,551 |

The ledger then cost this, in one run each on two cores. It also takes two small entities for each folder that was ever used.

| In ms | Before | After |
|---|---|---|
| SMTP, 2 kB | 71 | 78 |
| `NOOP` that numbers a few; `SELECT` that numbers 10,000 | 83; 2,792 | 179; 4,873 |
| `APPEND`, 2 kB | 91 | 104 |
| `EXPUNGE` of 20; of 10,000 | 93; 7,242 | 163; 7,517 |
| `SELECT` of 10,000 | 485 | 444 |
| `COPY` of 10,000 | 1,267 | 1,878 |
