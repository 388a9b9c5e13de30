# Bug 3752: idle indexes take gigabytes

**Who found it.** An independent test of guards, bad input and stress, at `729cc945`.

**How it showed.** With 500 empty indexes, one for each namespace, a node passed 3,000 MiB while another project wrote 116,000 groups.

**The cause.** Each index's watch noted every group in which a kind of that name had changed, in any project or namespace. That memory was not counted.

**The fix.** A watch has a *realm*, which is a hash of its project and namespace. A write skips it if an entity in memory shows that the group is elsewhere. A group that cannot be placed is still noted.
An index's size now includes its watch, its lists of groups and its definition, and the limit is enforced twice a second.

The tenant of the write's transaction would have been cheaper to look at. But a Resolve has none, and no checksum covers it, so one flipped bit could hide a write from a transaction's check.

**The test.** `global_queries::neighbours::idle_indexes_take_no_note_of_other_namespaces_writes`. The case that showed it now peaks at 450 MiB. Without any query it took 507 MiB. With ten times the groups it peaks at 2,007 MiB, and at 2,022 without any query.

**The cost.** A write of a watched kind parses and hashes one key, under its partition's lock. That was not measured by itself.
