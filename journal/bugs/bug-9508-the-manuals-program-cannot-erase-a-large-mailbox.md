# Bug 9508: the manual's program cannot erase a large mailbox

**Who found it.** An independent trial as a user.

**How it showed.** For a mailbox of 540 MB, its commit was refused, and nothing was deleted.

**The cause.** It deleted all keys in one commit.

**The fix.** It deletes 500 at a time.

**The test** is `test_a_large_mailbox_is_erased`, which runs the program from the page. Its mailbox exceeds the limit of a request, which takes less room than that of 512 MiB.
