# Bug 4273: a message with many header fields hangs the listing of its folder

**Found by** an independent test of the fixes to the mail server.

**How it showed.** `FETCH` of `HEADER.FIELDS` took over a minute for a header of 500,000 fields. At `729cc945` it took 2.3 s, since the header was cut.

**The cause.** go-imap leaves fields out one by one, in quadratic time.

**The fix.** A header ends after 10,000 fields, and a part with more makes its message opaque.

**The test.** `TestAHeaderEndsAfterTenThousandFields`.

**The cost.** Later fields count as text.
