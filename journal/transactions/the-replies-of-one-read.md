# The replies of one read show all of a transaction or none

## The problem

The brief promises that a read never shows part of a transaction. Each reply kept that, but the client libraries join several replies into one answer. Eight accounts of 900 kB held 100 each, and a transfer came between two batches of a query, or between two replies of a lookup. The program's sum was 850. That is bug 4600, and it took no fault.

Two things make it hard. For Go and Python, the request for the rest can be, byte for byte, a program's new read, which must be current. And a lookup's deferred keys carry nothing of ours.

## What failed before

| Option | Why not |
|---|---|
| Read all batches at the first one's time | With a job that updates 15,000 groups in pages of 500, a page rose from 105 to 578 ms, against a steady 120. A query from a stored cursor would be stale, which is bug 415 |
| Abort after any write on both sides of the cursor | A scan of a busy project would never end |
| Keep the first batch's states of all groups ahead | It has no bound in memory, and is stale too |

## Telling a transaction from other writes

A transaction has one version in all its groups. So a read is torn only if **the same version** has changed something that it has shown, and something that it has yet to show.

| Rule | What it refuses without need |
|---|---|
| The first proposal: a group ahead has changed, and has shared a commit since the last batch | Any transaction that lies wholly ahead. Also each that writes an order together with its customer, of another kind, so nearly every scan of a busy shop |
| One group behind and one ahead have each shared a commit | Still that shop |
| Match versions, with no new format | This was built first, and passed the scripts. But all parts of a commit outside a transaction can have one version, and a busy group has too many commits to follow back. Nor can a lone node use it |
| **Match the versions of shared commits** | Chosen. A head names only the last, so earlier ones are taken from the states before |

A node follows eight of a group's shared commits back for a query, and then lets one range stand for the rest. It does the same where it has no history. That can refuse a query without need, but only one that has met transactions over several groups on both sides.

`shared` begins with a group's first transaction of format 6, as the version that the group had. From then on, *every* shared commit is noted, whatever the format of its steps. So the steps that anybody may send to finish a transaction stay in format 5, and no transaction can slip through during the upgrade.

## Queries

Each batch shows all groups at one time, so a transaction lies wholly between two batches, and each step can be judged by itself. The nodes have both states of every changed group already. A group that has lost its last result counts like any other. Each node reports versions by their side, and the node that merges the parts matches them.

A torn batch is read again at the last batch's time, which the cursor now has. That is done for Java, Node, ndb and snapshot queries, and also where one group has changed on both sides. The next batch tries the present again. Pinning the query for good would save that round, but it would fail after an hour, and it could not recover once the cursor had passed the transaction. Current queries of Go, Python and the bare API get `ABORTED`.

In the order of the keys, a query used to go on without the sessions of all shards but one. Those would now be unchecked. So they are made again by one round at the last batch's time.

## Lookups

A reply that defers keys ends with a note of the states that have been shown. The port takes that out, keeps it for a minute under a hash of the keys, and adds it to the next lookup of just those keys.

**A wrong guess:** that the rest can be read at the first reply's `read_time`. That time says nothing of the deferred groups, so it can lie before a write that was acknowledged long ago. Reading all their heads first would defeat a lookup that defers because it is late. Instead, only the groups of the torn transaction are taken back, to just before it, and with them the groups of any transaction that follows it there. All that is left out thus came after the first request.

**Two lookups can defer the same keys.** Checking each request against the oldest note is safe, but while lookups overlap, that note never goes, and all are refused. So the second reply waits up to a second for the first lookup's sequel. After that both notes count, and a transaction that either has missed is a refusal for every library.

## What is left

- A lookup is checked only if its next request reaches the same running gateway or node within a minute, with the same keys in the same order.
- A new lookup of exactly those keys in that minute is taken for the sequel, and the real sequel is then unchecked. If a transaction has come between, the new lookup is refused. At first, that of Java, Node or ndb was shown the state before it, which was [a stale current read](../bugs/bug-5700-a-get-is-taken-for-the-sequel-of-a-lookup.md).
- A reply that is within the size of its note of 4 MiB cannot carry that, since gRPC's clients would refuse it.

**The first two limits do not hold for Go, Java and Python.** Those send deferred keys back with their unknown fields, so the reply's last deferred key also carries the note. Node and Ruby encode the keys anew, and ndb finds its futures by their bytes, so the port's memory stays. Generated clients get no such key, since their programs may compare or keep it. Without TLS, Python's library sends just the headers of its generated client, so it gets none either. We saw Python's real library send the note back, and read that in Go's. For Java it follows from how protobuf keeps unknown fields.
The port still notes these libraries' lookups too, so a new lookup of just those keys can be refused as before. `known_issue_4600_another_node_notices_a_transfer_across_the_replies_of_nodes_library` shows what is left.

## A lone node

The same record lets a snapshot lookup stand without a closed time: it does if no group has a shared commit beyond the time up to which all are known. It is used only without a majority, since such a reply has no `read_time`. A query without an ancestor would need that figure for every group of its kind, emptied ones included, so bugs 4604 and 5311 stay open for it.

## The longer cursor

Bugs 6401 and 6405 needed the rest of a request in the cursor. A new field in `Continuation` would have changed what nodes send each other, in every query. So the new form wraps the old cursor, and is given only to the libraries that need it. The time of a query without an ancestor follows its sessions, where version 13 does not look. Every cursor that has been issued still means what it did.
