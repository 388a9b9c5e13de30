# Bug 2661: `serve` does not survive its own restart

**How it showed.** We filled the disk of a `serve --restore-from URL` that had long been serving. It ended with "has data already" instead of waiting for room. With `--listen HOST:0`, it came back at another port, which its clients did not know. No data was lost.

**The cause.** A node opens its store again by replacing its process with a new one that has the same flags. Those two flags mean something only at the first start.

**The fix.** A process that has served hands its address to the next in `QUORATE_SERVED_AT`. That one listens there, and restores nothing.

**The test** is `a_restored_node_returns_at_its_port_after_a_full_disk`.
