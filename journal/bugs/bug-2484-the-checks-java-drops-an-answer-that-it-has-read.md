# Bug 2484: the check's Java gives up an answer that it has read

**How it showed.** `quorate-check --nodes-per-region 3 --secure` reported a commit that had applied twice through a gateway. It was sent as Java over HTTP. Its write became visible within 0.4 s of the caller's time-out, and the library's copy then applied too.

**The cause** is in the check. A gateway refuses such a copy unless the client [has read the answer](bug-1843-java-gives-up-as-the-answer-comes.md). Java's clients read in the thread that gives up, so they never do both.
The check used Go's transport, which reads in another goroutine, and may then drop the answer. No server can see that. The record cannot prove that this run went so, but a trial shows both sides.

| 48 callers whose time-outs follow the commits' latency, for 20 s | Given up and sent again | The copy applied |
|---|---|---|
| Go's transport | 6,513 | 764 |
| One that blocks in `read` | 6,818 | 0 |

**The fix.** The check passes for Java at gateways with the second (`client/blocking.go`). It keeps its time-outs, its copies and its reuse of connections, and the judge excuses nothing more.
