# Bug 3504: a gateway's watch has no heartbeat while it changes nodes

**Found by** an independent record of clients' requests.

**How it showed.** Watches through gateways were silent for over 5 s during faults.

**The cause.** By reading, a gateway sends no heartbeat of its own.

**The fix.** **This bug is open,** and no fix has been tried.

**The test.** None.

**The cost.** None.
