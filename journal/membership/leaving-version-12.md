# Leaving version 12

## The problem

Release `b299f29f` could run at version 12 or 13. At 12 it closes no times, so reads, queries without an ancestor, scans and the backup's rounds each existed twice.
The switch had 31 uses in 12 files, and nine more places tested the cluster's version. The old half also held known bugs: 4103, half of 3092, and the gateways of 1400.
It served only a rolling upgrade from `729cc945`.

We raised `OLDEST` to 13 and deleted that half. Everything that reads stored data stays. So does one test of the version, in the founding of a restored cluster:
a restore that `729cc945` has begun must make the same groups on every founder.

Postcard numbers an enum's variants by their place. So four dead variants remain, with the empty type `Retired` inside, and nothing can construct them.

## The trap

A node offers the versions from its cluster's up to its newest, and two nodes connect if they have one in common. So `b299f29f` offers 12 and 13 while it runs at 12, and a new node, which offers 13 and 14, would be let in.
It would close times that its peers' campaigns do not allow for. Opening its store also raises that to 13, which `729cc945` cannot open.

A callee sees the caller's range, and can refuse one that begins at 12. A caller sees nothing, because the old release's answer has no version.

| Option | Verdict |
|---|---|
| Refuse every store whose map says 12 | It breaks the promise that stored data opens. Stopping all nodes and starting them with the new release must work, and on one disk the two cases look alike |
| Only refuse callers whose range begins at 12 | This was the first plan. The new node still calls the old ones, and they accept |
| Probe each peer with an offer of only version 12, which only a node at 12 accepts | It works, but it doubles every handshake or needs a cache. Beside a very slow region the two would not fit in the handshake's 4 s |
| Raise the stored map to 13 on opening | A lone node that went back to `b299f29f` would then raise the whole cluster with its next change of the map, although some nodes might still run `729cc945` |
| **While its map says 12, a node offers members only version 14** | Chosen. The old release refuses it, new nodes accept it, and it costs no round trip |

So there are three guards.

1. Before it opens a store of version 11 or 12, a node probes its seeds and founders with that offer of version 12. While a member accepts, the node waits, says what to do in its log and at `/readyz`, and changes no file.
   What tells this from a cluster that was stopped and started is only that an old node answers.
2. A node with an empty disk makes the same probe before it asks to join, since asking enters it in the map. An old node with an empty disk offers 12 in any cluster, so only members count.
   The newcomer's own empty store has version 13, so its folder must be emptied again before `729cc945` can use it.
3. If the probe reaches nobody, the store is opened. The handshake then keeps the two releases apart in both directions. The map still says 12, so `b299f29f` can take the folder back, but `729cc945` cannot.

The map goes on saying 12 until `quorate cluster upgrade`. So such a cluster cannot go back to `b299f29f` node by node.

A gateway of version 12 does not name its clock, so its stamps could be by the node's own. Counting them as none would have kept that gateway working, and with it every optional field of the wire. Nodes refuse it instead.

## How it was tested

The real `b299f29f` ran the fixture of version 12, with six nodes. One node got the new release and went back, then a wiped one did, and then one whose region was dark while it started.
The cluster stayed at 12 throughout, and the first node's folder kept every byte. It was then upgraded in both ways: with `b299f29f` and node by node, and by stopping and starting all nodes.
The tests in `transport/src/handshake/tests.rs` keep the second and third guard, against a stand-in for the old release. The first has no test in CI, which has no old binary.
