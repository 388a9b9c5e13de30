# Bug 9358: the manual's `copy_user` fails after many deletions

**Who found it.** An independent comparison with what Google's exports and S3's library really do.

**How it showed.** After 120,000 deletions since a mailbox's import, the function failed every time, and left the deleted mail.

**The cause.** It deleted all stale keys in one request, which exceeded 10 MiB.

**The fix.** It deletes 500 at a time.

**The test** is `test_a_copy_deletes_all_that_has_gone_since_the_import`, which runs the program from the page.
