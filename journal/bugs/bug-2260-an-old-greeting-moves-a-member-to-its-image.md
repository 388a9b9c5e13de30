# Bug 2260: an old greeting moves a member to its image

**Found** when `snapshots_that_formed_a_cluster_during_a_partition_stay_apart_afterwards` failed once, at a load average of 90.

**What happened.** Images of all five volumes formed a cluster while the live nodes were paused. Their first greetings, which told of no moves, waited in the live nodes' sockets. The live nodes woke, and one was switched off 15 ms later.
The others then read an old greeting of its image, found nobody at the known address, and took the image for the member. They dialed it, were told that they were copies, and stopped serving. The cluster had not recovered after a minute.
We saw no data cross, but links between the two clusters came up for moments.

**The cause.** [Bug 1600](bug-1600-an-old-greeting-lets-an-image-in.md) was mended at the caller, which drops a handshake if its company has changed. By then the callee has already changed the member's address.

**The fix.** Before a node takes a caller's new address, it probes that address, and judges what the process says now. A new address that does not answer is still taken, because a node behind a one-way cut must be able to move.
A move costs one more handshake. The test is `an_old_greeting_moves_a_member_only_if_its_sender_has_joined_no_fork_since`.

**Rejected.** The callee could speak first, as it does with TLS. That costs every connection time, and the greeting would still age while the known address is probed.
