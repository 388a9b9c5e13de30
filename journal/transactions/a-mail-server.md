# A mail server on top

*Deliveries take no UID, so they never conflict. Reads of what never changes are snapshot reads, because current ones wait in a busy group.*

Until now only our own benchmark had played the customer. [examples/mail](../../examples/mail) is SMTP and IMAP for real clients, with one group for each user and no state of its own.

## The design

**UIDs.** IMAP wants a rising number for each message of a folder, so something must read a counter. Only the last of these options was built.

| Option | |
|---|---|
| Each delivery reads the counter | One delivery for each round of consensus: 14 a second at 71 ms, from one region |
| Each server batches its deliveries | Needs a queue for each user in the server, and the regions still take turns |
| An `increment` transform | Its result comes after the commit, so the same commit cannot use it in a key |
| **A delivery writes an `Arrival`, and the next reader numbers them all** | About 500 deliveries a second to one inbox, on 100 connections to five regions. New mail costs its first reader one commit (80 ms), and so needs a majority |

**Exactly once.** A key from the `Message-ID`, as the manual advises, does not do here: the sender chooses that, and a reader may have moved or expunged the message before the retry.
So one function runs every transaction, and sends the *same commit* again until it has an outcome (promise 9). Go's `RunInTransaction` calls `Rollback` after a failed commit, and gives up if that fails.

**Several recipients** get a commit each. One transaction would be atomic, but would lock each mailbox, which then takes about five a second. The price is that after a `451` some may have the message.

**Bodies** are chunks of 250 KiB, 32 commits at a time. The first goes with the message, so small mail is one commit and a header is one entity. Copies share a body and count it. No other size was tried.

**Sessions.** Each keeps its own list of the folder, and brings it up to date from `__version__` and `__deleted__`. go-imap's `MailboxTracker` is for sessions that share a mailbox in one process, and ours do not.

## The worst gap

The first version's test with a dark region never reached its fault: mbsync did not finish while 15 senders kept delivering. mbsync sends one `FETCH` for each message.

1. go-imap polls after every command, and each poll numbered the arrivals, in a commit. **A `FETCH` of known messages now skips that look.** We took this for the whole cause, and were wrong: a `FETCH` still took about 35 ms, on cores that were not full.
2. What remained was one current read, in a group that five regions were writing. **A small body, and whether a recipient exists, are now snapshot reads,** with a current read if they find nothing. The unchanged test then passed, and mbsync kept up with 140 deliveries a second.

`scripts/time_mail.py`, with a fresh demo in memory each time, and the three builds alternately. Five nodes, gateways and servers and the client had four cores of a busy machine, and the test suite shared them for about a minute.
So only the bold rows show a change, and the others, whose paths hardly differ, show the noise. A round trip to a majority takes 65 ms.

| Three runs, ms | At first | With 1 | With 1 and 2 |
|---|---|---|---|
| SMTP, 2 kB | 72, 71, 73 | 72, 74, 72 | 71, 73, 71 |
| **FETCH, 2 kB** | 2.4, 3.3, 5.0 | 1.0, 1.6, 1.6 | 1.3, 1.4, 0.9 |
| SMTP, 25 MB | 1,038, 919, 1,126 | 1,075, 961, 925 | 1,051, 1,415, 1,590 |
| FETCH, 25 MB | 131, 192, 230 | 176, 139, 154 | 177, 307, 249 |
| **SMTP, 10,000 on 100 connections (s)** | 22.9, 22.6, 23.1 | 28.6, 23.1, 22.6 | 18.5, 20.0, 19.7 |
| SELECT that numbers them | 2,207, 1,963, 1,797 | 2,296, 2,369, 2,467 | 1,397, 1,973, 2,087 |
| SELECT | 145, 131, 136 | 199, 203, 284 | 146, 138, 163 |
| FETCH of all bodies | 509, 454, 356 | 532, 564, 980 | 404, 517, 489 |
| **FETCH of each by itself (s)** | 39.7, 27.6, 25.0 | 16.0, 21.2, 14.6 | 7.5, 13.9, 12.2 |
| SEARCH TEXT | 945, 567, 512 | 505, 587, 902 | 408, 693, 776 |
| COPY of all | 1,638, 1,413, 1,188 | 1,003, 1,369, 1,595 | 949, 1,492, 1,617 |
| STORE of all | 1,624, 1,271, 1,041 | 1,323, 1,521, 1,561 | 975, 1,402, 1,085 |

What is left: a delivery in that flood takes about 190 ms, and `STATUS` reads the whole folder, as `SELECT` does.

## Where the store is awkward

- No commit can hand out a dense number and use it. That would save the arrivals, and the reader's commit.
- Current reads are slow in a group that is written all the time, even of entities that nobody writes. Go's `Get` cannot ask for a snapshot read, so a query stands in.
- Google's client cannot watch, so the server has 50 lines of HTTP, with reconnection and a timer for silence.
- There are no large values, no expiry and no deletion of a subtree. Hence the chunks, and what an interrupted upload or `DELETE` leaves behind.
- A queued message has one entity, which is too little to deliver mail to several recipients all or nothing without copying every chunk through the queue.
