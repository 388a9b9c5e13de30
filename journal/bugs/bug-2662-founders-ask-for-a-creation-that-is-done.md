# Bug 2662: founders ask for a creation that is done

**How it showed.** Right after `cluster create` had returned, all five founders answered that they had empty disks, and asked for `cluster create`. The next command failed with "unexpected end of file".

**The cause.** [We had thought](bug-2500-a-node-that-retires-itself-gives-no-answer.md) that the command returned before the founders knew. It does wait until each says that it is a member. But a node never withdrew its reason for waiting, and its client port, once it had begun to refuse, went on until the node served. It then dropped the connections that it had just accepted.

**The fix.** A node withdraws the reason when it gets its map. Without a reason the port leaves clients in its backlog for up to 3.5 s, as at any other start, and so they are served.

**The test** is `no_founder_asks_for_a_creation_once_the_command_has_returned`.
