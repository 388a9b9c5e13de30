# Bug 3704: a line that ends in CR CR LF changes mail or hangs SMTP

**Found by** an independent test of the mail server.

**How it showed.** After such a line a dot stayed doubled, or the end of the message was missed.

**The cause.** go-smtp's reader forgets that it has seen a CR when it sees another.

**The fix.** `smtpConn.readData` reads what follows `DATA`, and go-smtp gets an empty message in its place. A bare LF still ends no line.

**The test.** `TestDataKeepsEveryMixOfDotsAndLineEnds`, with seeded text in pieces of every small size.

**The cost.** go-smtp gets a `BDAT` chunk one line at a time.
