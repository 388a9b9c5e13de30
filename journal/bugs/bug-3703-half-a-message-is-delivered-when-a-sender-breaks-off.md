# Bug 3703: half a message is delivered when a sender breaks off

**Found by** an independent test of the mail server.

**How it showed.** A connection that ended within `BDAT ... LAST` had its half delivered, and could be told `250`.

**The cause.** go-smtp takes the end of the connection for the end of the chunk. Its newest release does so too.

**The fix.** `smtpConn` reports a closed connection as an error, and never as `io.EOF`.

**The test.** `TestOnlyAWholeMessageIsDelivered`.

**The cost.** None.
