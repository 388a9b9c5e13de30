# Libraries that repeat commits use a gateway

*A node refuses the commits that their library may send twice, unless an operator allows them.*

*2027-01-10.*

## The problem, and how we knew

Go's and Java's clients and ndb send a commit without an id again when its connection breaks (bugs 135, 307 and 3094). Java's also runs a transaction again while its node is down (bug 305).
No server can tell such a copy from a new commit, and [a gateway](a-gateway-decides-how-a-transaction-ends.md) prevents both. But the gateway was only advice, so with default settings one crash of a node could deliver a message twice.
A review of the three clients that we had not examined found a fourth such library: before version 2, PHP's repeats any call.

## The options

| Option | What it costs | Verdict |
|---|---|---|
| Advise a gateway, as before | A wrong result by default | No fix |
| Refuse every direct commit | Python, Node, Ruby and plain programs repeat nothing, and would fail for no gain | Too wide |
| Refuse all libraries that we have not examined | The same for Ruby, .NET, PHP 2 and the generated clients | Too wide |
| Let a node refuse equal commits after a broken connection | The copy goes to another node, or to one that has restarted | Does not work |
| **Refuse what a known library may repeat** | Those applications need a gateway, or a setting | Chosen |

For Go, ndb and old PHP that is a commit without an id. For Java it is every commit that writes. A later copy of a transaction's commit is never refused, since it only asks what has become of the first.
The code is `FAILED_PRECONDITION`, after which none of them sends the commit again.

**The way out is a setting, `allow_repeatable_commits`, and no right of a token.** A token would be finer, but its grant is a stored format that the last release cannot read. It could thus be issued only after the upgrade, and the refusal begins with the upgrade. A setting can be in place before.
`quorate cluster upgrade` warns unless every node has it. `quorate serve` refuses nothing, since it stands in for Google's emulator.

Old PHP got no variant of `Library`. That type is on the wire, and the last release would not decode a new one. What only the first port needs is now in `Conduct`, which is not sent. So a gateway also follows old PHP's answers, and refuses its copies.

## A gateway in a container

A gateway's default list is in `/dev/shm`, which a container loses when it restarts. That is just when the list is needed.

The first idea was to look for `/.dockerenv` and its kin. But those say only that a process is *in* a container. On a development machine or in CI that is itself one, `/dev/shm` outlives every gateway, and each would have been refused.
What matters is whether the container *ends with* the gateway. So a gateway needs `--list` if it is process 1, or the only child of process 1, as under `sh -c` and `docker run --init`.
That misses a wrapper script which runs the gateway beside something else, and exits with it. The chart and the systemd unit name a list anyway.

## Java 3

Version 3 of Java's client has made gRPC its default transport. The newest version that we could install was 2.37, so version 3 is untested, and the manual now names the transport.
On a plain channel, 2.37 over gRPC sends no `x-goog-api-client`. If version 3 does the same, a node takes it for a plain program, and does not refuse it.

## The tests

`api/repeats.rs` tries eight callers in three ways, at a node and at a gateway. `tests/clients/run refusals` does so with five real libraries, and starts gateways in namespaces of their own. Both fail without their rule.
