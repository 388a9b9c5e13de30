# Finish before you begin

*A gateway that fell behind began new calls before it ended old ones, and then ended none (bug 6100).*

**The problem.** A gateway that served 36,600 reads a second lost half its CPU for 14 s. It could still have done 27,600, and did 8,000. Ten seconds after it had its CPU back it did 8 a second, beside an idle node.
Two runs of three never recovered. Nine gateways at [the peak](../speed/the-peak.md) looked the same.

**The cause.** A client's connection read up to 64 KB of requests and then woke itself. Tokio looks at the sockets only after 61 such wake-ups. A link read 128 KB of answers, and then waited for that look.
So answers backed up, the node stopped reading, and in the end the link carried only calls that had expired.

**The options.** The first three rows are single runs on a busy machine, at 36,600 reads a second.

| | Reads done in the fault | Failed operations | What is wrong with it |
|---|---|---|---|
| Unchanged | 8,005 | 901,847 | |
| A link reads all that has come | No collapse, in one run | | Calls are still begun 61 rounds at a time |
| That, and a connection yields after every round | 27,622 | 218 | The backlog stands in the client's socket. Pings wait behind it, and the generator dropped connections. A light gateway pays one more system call a round |
| **That, but it yields only when it is behind, and reads ahead** | See below | | |

**The choice.** Reading a request of HTTP/2 costs 1.6 µs, and serving it 23. So a round still reads up to 64 KB, but begins only 96 reads, and the others wait in a queue that is charged to the connection (`port/backlog.rs`). The socket then empties four times as fast as calls are served.

- **Pings and cancellations** are seen at once. A read that is cancelled in the queue costs nothing more.
- **Commits never wait there.** They finish what has been begun. That also leaves the reasoning about [a commit's age](../../crates/port/src/arrivals.rs) as it was, which a second queue would have had to join.
- **Reads go in order, and one that has used three quarters of its time is refused.** Without that, a lasting overload would begin each read just as its client gives up.

**What lost, by reasoning.** Newest first keeps most reads quick, but it starves the rest for the whole overload. In this fault some 70,000 would have passed their deadline, where in order none needs to.
Starting every call's task at once and letting it wait there needs 5 KB for each, and the queue needs under one.

**What is left.** A flood of commits alone, or of calls over HTTP/1.1 or JSON, still queues in the socket. The collapse is gone there too, but pings wait.
