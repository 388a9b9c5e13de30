# Bug 9505: `erase` understates how long a backup keeps a user

**Who found it.** An independent trial as a user.

**How it showed.** The command said that a backup has the user "until its retention has passed". It is up to twice as long.

**The cause.** The sentence was written from the retention's definition, and not from how copies expire.

**The fix.** The command and the manual now all say twice the retention, plus the time that the copies take, and that a stopped backup keeps the data.

**The test** is `the_list_of_erasures_has_the_latest_and_a_shell_takes_its_lines_for_the_same_users`.
