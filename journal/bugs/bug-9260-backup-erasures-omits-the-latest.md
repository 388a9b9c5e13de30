# Bug 9260: `backup erasures` omits the latest without a word

**Who found it.** An independent test of the operator's tools.

**How it showed.** A user who had been erased within the backup's lag was not listed, and the command succeeded.

**The cause.** It read up to the backup's end, and did not name that.

**The fix.** It waits for a running backup, and fails after the list if that does not get on. It always names the end. With `--from` it needs no cluster, so it then waits only if it reaches one that runs this backup.

**The test** is `the_list_of_erasures_has_the_latest_and_a_shell_takes_its_lines_for_the_same_users`.

**The cost.** The command takes one `backup wait` longer.
