# A paused task holds nothing that is shared

*Slowing a hostile connection also slowed whoever waited for what it held.*

2027-01-02

## The problem

A connection that wastes its worker's time is [given very little of it](hostile-connections.md). Its calls run in its own task, so they are paused
with it. An independent review of the rebuilt node asked what such a call might be holding meanwhile, and found two things:

- A gRPC health check waited for the lock on the node's readiness, which is handed over in order. Anybody may make that call, with no token. With 200
  connections that sent health checks among pings, `/readyz` gave no answer within 5 s, so a load balancer would have dropped the node.
- A heavy request kept one of the four permits for decoding, from when it was granted until its connection was next polled. With 200 such connections, each naming
  another project, an honest heavy lookup got no answer within 15 s. The permits for expensive reads and for large commits could be kept in the same way.

`quorate bench hostile` had missed both. Each of its attacks does one thing, and its victim makes only small calls, which share nothing with other connections.

## The options

These were weighed, and only the last was built and tested.

| Option | Verdict |
|---|---|
| Give every call a task of its own | Reads would pay for a task each, and a bad call's time would no longer be charged to its connection |
| Do that only for connections in a slow class | A connection can begin a call while it is good, and waste time afterwards |
| Give a permit back as soon as its work is done | Results would then pile up behind paused connections, with no limit |
| **Run only the steps that hold something shared in a task of their own** | Ordinary calls are unchanged. A result is counted in its class for memory before the permit is given back |

So readiness is asked on the control plane, and `in_own_task` carries heavy decoding and large commits. An expensive read is mailed to its own worker.
The first two have tests in `crates/quorate/tests/api/hostile.rs`, which fail without the change.

## What is left

A paused `AllocateIds` can hold its worker's block of ids, and other callers there then get `UNAVAILABLE` after a second. That takes a token that may write.
