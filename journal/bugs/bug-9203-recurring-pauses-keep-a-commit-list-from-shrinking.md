# Bug 9203: recurring pauses keep a commit list from shrinking

**Found by** an independent test of the clients.

**How it showed.** A gateway was paused twice, 100 s apart. It then refused commits for a full list, although the last two minutes had had none.

**The cause.** A gap was joined to the one before it if that had ended within two minutes, so the joined gap's beginning never moved.

**The fix.** Each gap expires by itself, once the gateway has run for two minutes after it. Later gaps do not count towards that time, so a copy that still waits when a second gap begins is recognized after it.

**The test** is `a_program_may_repeat_a_commit_unless_its_library_may_have`. One of its cases expected a refusal after 200 s of running, which is this bug. It now has a second crash of 900 s, and 119 s of running.

**The cost.** For two minutes after a gap, the list gets one more small record a second.
