# Bug 3708: SEARCH and FETCH pass over parts of some mail

**Found by** an independent test of the mail server.

**How it showed.** A part with an unknown charset hid all later ones from `SEARCH`. So did a `Content-Type` that does not parse. A first line with a leading space gave an empty header and text, and a header was cut at 250 KiB.

**The cause.** go-imap's search stops at any error, and the server read only a message's first chunk for its header.

**The fix.** The server searches the parts itself. What it cannot decode or divide, it searches as it is. It reads on while a header has not ended, up to 2 MiB, and skips the first line of an mbox.

**The test.** `TestSearchAndFetchFindTextInOddMail`.

**The cost.** None for well-formed mail.
