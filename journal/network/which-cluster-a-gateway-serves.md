# Which cluster a gateway serves

**The problem.** A gateway took a salvaged copy for its cluster (bug 3456), and at each start served whichever seed answered first (bug 3454). Both acknowledged writes that the live cluster never got.

**Telling a copy.** The welcome has the cluster's identity as a further field at its end. Gateways of `729cc945` ignore it, and its nodes send none, which matches any identity of the same creation.

| Option | Why not |
|---|---|
| Send the identity instead of the creation's number | It would protect old gateways too. But in a cluster that has gone on from copies, old and new nodes would disagree, and its gateways would lose one region after another in a rolling upgrade |
| A new version of the wire | Old gateways and nodes refuse any other |
| Send all epochs, and apply the nodes' own rule | Only the epochs that set copies apart matter to a client, and the identity is made of those |

**Choosing.** The commit list names its cluster. A gateway that starts serves

1. that cluster, as soon as half of its seeds belong to it, or any does and the rest have been heard. It exits instead if most belong to another;
2. otherwise the cluster of more than half of its seeds, after hearing all of them if the list names another. A salvaged copy also takes a change of `--nodes` (bug 4175);
3. otherwise, with a list that names none, the one cluster of all the seeds that answer, after 10 s if they are under half. If they disagree, it exits.

At first any one seed of the list's cluster decided, and a minority did not wait. That was [bug 4171](../bugs/bug-4171-one-wrong-seed-captures-a-gateway.md).

In any other case it waits, and `/readyz` says why.

| Option | Why not |
|---|---|
| Always hear every seed first | Beside a dark region each restart would take 4 s, and the commits that waited would be refused |
| Refuse whenever any seed disagrees | One address that has passed to another cluster would stop every gateway at its next start |
| Never leave the list's cluster | A restored cluster and `serve --memory` are new clusters at old addresses. Deleting the list would also forget which copies to expect |

**What remains.** A gateway with a new list, whose only answering seeds for 10 s are another cluster's, serves that one until most of the others answer. Copies that need no salvage have their original's identity: those of a single node, and images that pass for their volumes.
