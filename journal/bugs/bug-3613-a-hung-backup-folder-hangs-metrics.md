# Bug 3613: a hung backup folder hangs `/metrics` and `verify`

**Who found it.** An independent test of backups.

**How it showed.** After 35 calls of `backup status` on a folder that hung, the node's `/metrics` and `quorate verify` hung too, even after `backup stop`.

**The cause.** Each call kept one of the control plane's 32 blocking threads for ever.

**The fix.** The backup takes at most 12 of those threads, and every request to a store has a deadline. The threads that touch a folder belong to its URL, so a backup to another one works. `status` answers after 10 s.

**The test** is `a_folder_that_hangs_holds_up_neither_the_node_nor_a_new_backup`.

**The price.** Two idle threads for each URL that a process has used, and up to 16 that stay in a hung folder.
