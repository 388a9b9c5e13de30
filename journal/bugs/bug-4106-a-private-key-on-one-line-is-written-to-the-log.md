# Bug 4106: a private key on one line is written to the log

**How it showed.** An independent test of the operator's tools saved a node's key with spaces for line ends. The node printed the whole key, as decimal bytes.

**The cause.** The PEM parser's error quotes the line that begins a section, and it was passed on.

**The fix.** Nodes parse keys and certificates in one place, which replaces every such error with fixed words that name the cause. `quorate cert` uses the same words for `ca.key`.

**The test** is `no_error_quotes_a_private_key_that_was_saved_on_one_line`.

**The cost.** None. A key that has been logged must be treated as stolen.
