# Bug 3504: a gateway's watch has no heartbeat while it changes nodes

**Found by** an independent record of clients' requests.

**How it showed.** Watches through gateways were silent for over 5 s during faults.

**The cause.** By reading, a gateway sends no heartbeat of its own.

**The fix.** A heartbeat promises that no write from over 30 s ago is missing, and a node's own message may be 28 s behind. So a gateway cannot simply add heartbeats. Each of a node's messages now says how much of that time is left, which is 12 to 20 s when all is well.
Within it, the gateway fills each silence of 4.25 s with a heartbeat. After it, the watch ends with `UNAVAILABLE`.

**The tests** are `a_gateways_watch_has_heartbeats_while_its_node_is_silent` and `a_silence_is_filled_with_heartbeats_only_while_a_node_vouches_for_them`.

**The cost.** A watch that no node takes over in that time ends, where it used to wait in silence. A node of `729cc945` vouches for nothing, so its watches are as before.
