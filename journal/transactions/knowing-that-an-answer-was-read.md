# Knowing that an answer was read

**The problem.** Go, ndb and Java send a commit without an id again if its answer is lost. The copy looks just like an equal commit that the program means. So a gateway must refuse an equal commit
if the first one's answer was lost, and must not if it was read. It knew which only for Java over HTTP/1.1 ([bug 1843](../bugs/bug-1843-java-gives-up-as-the-answer-comes.md)). Bugs 3450, 3451 and 3458 followed.

**The rule,** over HTTP/2 (`api/server/delivery.rs`). Such an answer travels between two pings, in one write. It has been read if

- the second ping is answered, or
- the first was answered, and the client then closes the connection in order, with no call in progress.

Go gets the answer's head before the first ping, and the rest after its pong. It sends no copy once it has the head (bug 4170).

Go and ndb send no copy after they have cancelled a call. Java cancels one that times out in the same way, so a copy is expected then, and also if its pong comes after its deadline.

A copy can overtake the news that its original's connection has broken. So an equal commit of the same library on another connection has that one pinged, and waits. If no pong comes for 4.5 s, it is told that it is in doubt.
If the original's first ping was answered, or its own connection is older than the original, it is admitted after 2 s (bug 4172).

| Option | What came of it |
|---|---|
| Only the second ping counts | Not built. A Go program that puts an entity and exits need not answer it, and its next run would be refused |
| Any orderly close counts, as over HTTP/1.1 | Not built. A relay that has swallowed the answer closes in order too |
| Any orderly close counts after our `GOAWAY` | A relay that lost an answer during a stop doubled the commit. So an answer now waits for its first pong once the client has been sent away. Go's always does |
| Answer the client's own pings at once | Go's equal commits were refused within 60 orderly restarts, in both runs. Probably our last bytes crossed its close, which then looked abrupt. An idle connection now sends nothing until its last receipt |

With the rule, none of 4,000 runs of a Go program that puts one entity and exits was refused. Nor was any equal commit of Go, ndb or Java in 200 orderly restarts.

**The cost,** in commits a second. The client, the gateway and `quorate serve --memory` shared four cores of a busy machine. These are the ranges of three alternating runs, and the last two rows, whose path has no pings, show the noise.

| Client | Callers | Bytes | `729cc945` | With the rule |
|---|---|---|---|---|
| Go | 1 | 10 | 778 to 1,567 | 871 to 1,149 |
| Go | 32 | 10 | 6,714 to 9,801 | 5,804 to 8,742 |
| Go | 1 | 200,000 | 190 to 282 | 193 to 249 |
| A script in ndb's name | 1 | 10 | 1,461 to 2,469 | 1,107 to 1,504 |
| The same | 1 | 200,000 | 195 to 271 | 178 to 214 |
| A script in Java's name, over HTTP/1.1 | 1 | 10 | 1,162 to 1,560 | 1,199 to 1,377 |
| The same | 1 | 200,000 | 211 to 266 | 191 to 225 |

Go's commit takes one more round trip on loopback. Equal commits on several connections at once wait a millisecond or two. Reads, transactions and other libraries get no pings.

**What no server can see.** A proxy that takes an answer, loses it and closes in order looks like a program that has read it and exited. For Java over HTTP/1.1 that is enough to apply a commit twice. For ndb, and Java over gRPC, it must also have passed the first ping on.
A proxy that turns its client's broken connection into a cancellation hides the loss too. One that resets idle connections, as haproxy does, makes Java's last answer look lost (bug 4057).
And a copy that comes over two minutes after its connection has ended is taken for new.

**Java's own cancellation.** Over HTTP, an interrupted thread still reads its answer, so equal commits apply (`test_javas_equal_commits_all_apply_after_its_own_cancellations`, with Java 17).
Over gRPC, a cancelled `Context` would look like a time-out, and equal commits would be refused for two minutes. To trust a cancellation that comes long before the deadline would be wrong, since the deadline is relative, and the request may have been held up.
That is [bug 5401](../bugs/bug-5401-javas-cancellation-blocks-its-equal-commits.md), which a client in Java's name shows. Version 2.37.0 did not call a gateway over gRPC at all: given a loopback host and no credentials, it looked up Google's address instead.
