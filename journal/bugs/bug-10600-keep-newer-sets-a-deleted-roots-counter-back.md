# Bug 10600: `restore --keep-newer` sets a deleted root's counter back

**Who found it.** An independent test of numbers beside restores.

**How it showed.** A group's root was deleted after further deliveries. `--keep-newer` brought it back with its old counter, beside the newer messages, and the next deliveries got their numbers again.

**The cause.** Every deleted entity came back as it was at `--time`.

**The fix.** The root comes back as it was at `--time`, except for its counters. The backup's log says which properties are counters. Each is raised to the highest count that it has had since ([bug 11000](bug-11000-keep-newer-misses-a-number-that-has-moved.md)). A first fix took the root's last state instead, which was [bug 10850](bug-10850-keep-newer-brings-back-a-stub.md).

If the backup does not run or cannot be read, the command says that the counters may be behind. A refusal there would leave the deleted mail without a way back. Commits within a gap of the backup are not seen. A root that a delivery has made anew is kept, as any newer entity is, and its numbers have begun again before any restore.

**The test** is `a_root_that_comes_back_beside_newer_entities_gives_no_number_twice`.

**The cost.** In that case the command waits for the backup, and reads the group's log once more.
