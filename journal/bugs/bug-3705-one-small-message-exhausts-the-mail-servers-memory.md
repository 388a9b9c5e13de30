# Bug 3705: one small message exhausts the mail server's memory

**Found by** an independent test of the mail server.

**How it showed.** A message of 640 kB that was nested 20,000 deep ended the server whenever the inbox was listed.

**The cause.** go-imap keeps a copy of the remaining bytes at each level. Millions of parts or of header fields multiply in the same way.

**The fix.** `takeApart` walks a message first, within limits on depth, parts, header bytes and copied bytes. A message beyond them is shown as one `application/octet-stream`, and is searched as it is. Refusing it on arrival would not have helped with those that are stored already.

**The test.** `TestAMessageBeyondTheLimitsIsOnePart`. The script that first showed the bug passes under its cap of 1.5 GiB.

**The cost.** `BODYSTRUCTURE` and the `FETCH` of a numbered part parse a message twice.
