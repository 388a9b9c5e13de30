# Bug 1405: a stopping node outruns its load balancer

**How it showed.** `/readyz` failed one second before calls were refused. Behind a TCP proxy with two checks 5 s apart, one `SIGTERM` failed 164 of 1,474 commits.

**The fix.** After `SIGTERM` a node fails `/readyz` and serves as usual for `stop_notice_s`. A second before that ends, it asks its connections to close, while it still answers what they send. Ctrl-C or a second signal skips the notice.

| Option | Why not |
|---|---|
| Ask connections to close at once | The balancer has not noticed yet, and sends their clients back |
| End the notice when calls stop coming | A quiet application's next call would fail |
| 15 s on loopback too | Demos and tests would wait for a balancer that they lack. A proxy on the same machine needs the setting, and so does a script that runs a demo |

**The test** is `a_node_serves_through_its_notice_and_a_second_signal_ends_that`.

Bug 1402 was found beside it: the systemd unit made the example's `durable_counter_dir` read-only. It is now a second `StateDirectory`.
