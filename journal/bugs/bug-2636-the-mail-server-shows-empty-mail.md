# Bug 2636: the mail server shows some mail as empty, and two inboxes

**How it showed.** After Python's `sendmail(sender, to, "Hello")`, IMAP gave an empty header and an empty text, and no search found the message. Only `BODY[]` was right.
After `CREATE inbox/sub`, `LIST` showed `INBOX` twice, once as `\Noselect`. And `LIST "" inbox` did not find the inbox.

**The cause.** go-imap gives up on a header with a line that is no field. It also takes `inbox` for `INBOX`, but only as a whole name.

**The fix.** The body begins at the first such line, as it does for Postfix. The stored bytes stay as they were sent. A folder under the inbox must spell it in capitals, and a pattern matches it in any case.

**The tests** are `TestMailWithoutAnEmptyLineHasAHeaderAndAText` and `TestThereIsOneInboxInAnySpelling`.
