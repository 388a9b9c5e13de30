# Bug 988: the group or the options of a waiting read change

**How it showed.** This was a part of [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md). The checksum of a read covered only its keys or its query. One flipped bit could send it to another group, where all its entities were missing.
Another could turn a current read into a snapshot read, or keep a transaction from noting what it had read.

**The fix.** A `Read` has its group and its options under its checksum from its decoding on, and knows whether its client accepts a state that lags. A `ReadRequest` has a checksum of its consistency and its snapshot.
A change that is made on purpose adjusts those checksums and does not take them again, so it cannot hide an earlier flip. The replica checks the request once it has answered, and the client's node checks the read.
If either check fails, another node is asked, or the call fails.

**The test** is `no_bit_of_a_waiting_read_can_flip_unnoticed`.

**The cost.** A read that goes to another node is 26 bytes longer, and takes a few more short hashes. A query's answer is cached apart for current reads and for snapshot reads.
