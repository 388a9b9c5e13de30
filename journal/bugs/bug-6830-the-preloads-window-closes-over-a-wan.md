# Bug 6830: the preload's window closes over a WAN

**How it showed.** On 15 servers, `bench mail --stage preload` took 86 s for 6 million users without WAN delays, and 365 s with them. The second run also had new waits for compaction, which we suspected first.

**The cause.** It was not the store. From its 90th second on, the servers used 0.4 to 2.3 of their 8 cores, and compaction mostly none. On the demo's WAN, `48466a72` took 94 s for 150,000 users, and the newer build 101 s. With 30 threads the newer one took 50 s.
Each thread narrowed its window whenever a call took 150 ms longer than its quickest. But that one went to a few groups, while most calls create 64 and wait for the slowest. In a trace on a busy machine, the quickest calls took 120 to 250 ms and the others 200 to 500, and windows mostly stayed between 1 and 5.

**The fix.** A call may take three times as long as the quickest, and 150 ms more. Without a WAN that changes little.

**What is left.** A gateway's [window for wide commits](bug-5860-expensive-work-can-fill-the-cores.md) can limit a preload too. Slow calls on those servers had spent about 150 ms in their gateways, and we did not tell the two limits apart there.

**The test** is `the_window_opens_for_new_groups_over_a_wan_and_closes_when_calls_queue`.
With and without the fix, side by side on cores that others had filled, the demo's preload took 121 and 135 s. The gain with cores to spare was not measured.
