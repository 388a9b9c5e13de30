# Which known issues are bugs, and which are limits

*Of the 41 numbers that lost data, gave a wrong answer or weakened security in `b299f29f`, four are fixed, one has ended with a removal, one was reworded, 22 pass the tests for a limit, and 13 stay open bugs. Three new numbers are open too. Calling something a limit fixes nothing.*

*2027-01-10.*

## The problem, and how we knew

The list of known issues gave a flipped bit in a network buffer as much room as a wrong answer in plain use, so a reader could not tell what would happen to them.
A review proposed two lists, and 19 numbers for the second. The danger of such a list is that any bug which is hard to fix moves there. So a model that had written none of the code judged each row again.

It read each bug's entry, and the assumptions of `c64d4c4`, which may not be widened to fit a bug. It judged the state at `f2666eed`, for a cluster at version 14. [A second judgement](#the-second-judgement) has the final state. It ran none of these bugs' tests, and what other systems do is from memory.

## The three tests

A bug is whatever breaks a promise within its assumptions, however rarely. A limit must pass all of these:

1. It takes a fault that the project's goals and [assumptions A to C](../../docs/guarantees.md#assumptions) do not cover, an operator's explicit order, or a request that the client has really made.
2. Two histories look alike to the server and need different answers, or comparable systems state the same limit.
3. With default settings, neither plain use nor one ordinary fault makes the server answer any request wrongly.

An ordinary fault is one crash, restart, pause, cut-off or bad disk, or one wrong clock.

## Open bugs

| Number | Fails test | Why |
|---|---|---|
| 3086 | 1 | It takes one old disk beside dark regions, and assumption B allows two. The review counted `durable_counter_dir` as the operator's word. But that is set once, and says nothing of any later restore, while the manual recommends it as the remedy for six other numbers |
| 1400 | 3 | A clock that stands still is outside assumption C. But one pause of a virtual machine is routine, and with default settings it lets a revoked token read, or an abandoned commit follow a later one. The review would have made this a limit. Its argument that no local rule can help does hold |
| 4734 | 2, 3 | The same pause, and a heartbeat could ask a peer first |
| 4602 | 1, 3 | Assumption C says that it does not matter what clocks show, and one slow clock is enough. Two gateways or a direct caller still meet it. The proof that no fix keeps the other promises holds, but that is only the second test |
| 923, 2222, 4603 | 1 | They take a majority of wrong clocks, which assumption C covers too. To assume that most clocks are right would be reasonable for a new system, and is a widening for this one |
| 3092 | 1 | It takes one fast clock and one dark region, and both are covered |
| 3055 | 2 | A restore is an order. But the two histories look alike only because versions name no cluster, which is our own choice |
| 4600 | 1, 3 | What is left takes no fault: a balancer that sends a lookup's second request to another node is enough. Its entry names a fix that was not tried |
| 5344 | 1, 2 | Nodes that are silent for 30 s are covered, and the gap could be filled later |
| 5285 | 2 | An entity that had outgrown a mutation before the upgrade still cannot be imported. The command says so, and other ways to write it are conceivable |
| 3057 | 2, 3 | Once `ReserveIds` has returned, the server could know of the reservation. It is not consulted because that is dear. The chance is 2^-52 for each reserved id, but it takes only plain use |

## Limits

| Number | What it takes (test 1) | Why no server can do better (test 2) |
|---|---|---|
| 262, 1760 | Three old disks, where B allows two | They have the bytes that a power cut before the write would have left, and that must recover. In 1760 a proof that is a second late could be awaited, which would only narrow the case |
| 463, 514 | Images of a majority's volumes, run beside the originals | The originals get the same bytes and messages whether the images have served or not. Any cloned majority forks |
| 3087 | An operator vouches for an old disk, which B excludes by name | Vouching exists for the case that nodes cannot decide |
| 3085, 3602 | The only disk of a single node is put back, or cloned | A copy of its folder is all that the node is. A single PostgreSQL server or etcd member is the same |
| 3050 | A salvage, a choice of a copy, giving a group up, or restoring one group | What the first three lose is the record of the transaction, and the last is an order to split it. For a choice of a copy, recent partners could be named, which would help and fix nothing |
| 5271 | A restore to an earlier time | The mail server answers as IMAP asks, and sees what it saw at its upgrade |
| 3101 | A restore, or a cluster that is created again | Clusters that share nothing cannot avoid each other's ids |
| 502, 3058 | A bit flips in memory, outside the rows that promise 11 covers | The API has no checksum, and a check is itself code in that memory |
| 3102 | Most processors make the same mistake | A vote cannot find it. A mistake in Quorate's own code that does so is a bug with its own number |
| 570, 3060 | Somebody holds a node's key, and so is a node that lies | A node with an empty or old map sees what it saw before the retirement. Comparable systems need a new authority too |
| 4970 | Three lost disks in every shard | No disk that is left knows of the revocation |
| 3059 | The client has sent the commit, and was told that it is in doubt | A commit without an id has no time. A call that has timed out may apply later in any linearizable store |
| 3094 | Java sends a second commit, after a time-out or with a transport that is not its default | The copy has the bytes of a new commit. Version 3 of that client has made gRPC its default and is untested, so this verdict is for version 2 |

None of those gives a wrong answer with default settings and one ordinary fault, which is the third test.

### Limits only by the letter

Four more pass, because the third test looks at single requests. The server answers each of them rightly. **But the program gets a wrong result, with default settings.** So these belong beside the open bugs wherever the project lists its main limits.

| Number | What the program sees |
|---|---|
| 135, 307 | One crash of `quorate serve` can apply a commit of Go, Java or ndb twice, since `serve` takes such commits by default. So can one crash of a cluster's node, if the library is not recognised, as with Java over plain gRPC |
| 305 | Java applies a transaction twice if its gateway, or `serve`, crashes and stays down for 40 s. Nothing makes a gateway run under a supervisor |
| 3100 | ndb's `IN` shows several states, with no fault at all. Google's Datastore is sent the same separate queries |

## Rows that changed afterwards

These were judged by their new words alone. All four are open bugs, so the two new numbers bring the count to 15.

| Number | Fails test | Why |
|---|---|---|
| 3092 | 1 | Since the saved reserve it takes a majority of slow clocks, which assumption C still covers |
| 4734 | 3 | A node's heartbeat is fixed. One pause of a gateway's machine can still cause a stale one |
| 5640, new | 1, 3 | As for 4600, a balancer that sends a lookup's later request to another node is enough |
| 6400, new | 1, 2 | A retry that reaches another gateway takes no fault beyond a lost answer. It names its previous transaction, so it does not look like a new one |

## The numbers that need no verdict

| Kind | Numbers |
|---|---|
| Fixed | 3097, 5233, 5263, 5343 |
| Ended by no longer running at version 12 | 4103 |
| Unchanged, but the promise was reworded | 4731 |

## What was missing

Every open bug and every limit should keep a test that shows it. At that time, what was left of 3092, 4600, 4734, 4970, 5285, 5640 and 6400 had no test by the name `known_issue_`, and neither had the second way of 5271.

Of the review's 19 numbers, 3086 and 1400 stay bugs here. What is left of 135, 307, 305, 3094 and 4970 after their fixes makes up the other five limits.

## Whether old bugs have come back

The 86 scripts that reproduce the bugs of `729cc945` ran once at `d5bad57c`, and 84 found their bug fixed. The other two give S3 credentials only to the command, which version 14 refuses. Copies that give them to the node, and judge the same, both passed.
The 84 passed again on a later build, which had the fixes of disks and of bugs 5700, 5701 and 5731 to 5733, but not yet the saved reserve. The script for bug 3852 passed in the first run too, before its fix, so it is weak evidence for that.

## The second judgement

Another model, which had also written none of the code, went through the 41 numbers again at `ef191630`. It read each entry, compared the tests with those of `b299f29f`, and [ran the old scripts](old-bugs-and-changed-judges.md). It agrees with every verdict above.

| Kind | Count | Numbers |
|---|---|---|
| Fixed, each with a test | 4 | 3097, 5233, 5263, 5343 |
| Ended by no longer running at version 12 | 1 | 4103 |
| Unchanged, but the promise was reworded | 1 | 4731 |
| Open, after a fix of a part | 11 | 923, 2222, 3055, 3057, 3092, 4600, 4602, 4603, 4734, 5285, 5344 |
| Open, with only an argument that no fix exists | 2 | 1400, 3086 |
| Limits, unchanged | 17 | 262, 463, 502, 514, 570, 1760, 3050, 3058, 3059, 3060, 3085, 3087, 3100, 3101, 3102, 3602, 5271 |
| Limits, after a fix of a part | 5 | 135, 305, 307, 3094, 4970 |

Of the numbers that came later, 5640 and 6400 are fixed, and 5940, 5941 and 5943 are open in part. So 16 open bugs lose data or give wrong answers.

### What was tried for the open bugs

| Number | What has been built since `b299f29f` | What stays, and why |
|---|---|---|
| 923, 2222, 4603 | [The offset](../protocol/an-offset-for-versions.md) absorbs a wrong date | Some dates look just like slow clocks. For 923 the offset ends only the lasting harm |
| 3055 | A restore gets an offset, and a salvaged shard doubts versions in the future | A request names no cluster, and the offset is finite |
| 3057 | A collision no longer blames the program | The reservations are still not read. Only the error was mended, and the chance is as it was |
| 3092 | Version 12 is gone, and a majority saves a reserve | It takes a majority of slow clocks. A reserve for every time would end it, and was not built |
| 4600 | Later replies are checked against the first | Some libraries' next request is a new lookup to any other port |
| 4602 | A gateway orders its own commits | The entry proves that no fix keeps the other promises |
| 4734 | Nodes wait for a peer, and a gateway heeds the running time | The whole fix was built for gateways too, and withheld a heartbeat that is promised. It is kept as a patch |
| 5285 | Version 14 refuses such a property. Since that judgement, an admin can also import an older one at a node | Through a gateway, or with a lesser token, the import still fails |
| 5344 | The logs wait for the backup, large groups are searched, and a silent node gets 5 minutes | Any wait has to end, and filling a gap later needs a new format |
| 1400 | Nothing, but that gateways of version 12 are refused | A node that has heard nobody is exactly as it would be without the pause |
| 3086 | Nothing | The node and its peers have the bytes that a power cut would have left. The only fix is to remove the setting |

The arguments for 1400 and 3086 hold. But nobody has written code for either since `b299f29f`, so they are open after a second look, and not after a second attempt.

### Whether the limits have kept what they had

- **The assumptions.** A, B and C are word for word those of `b299f29f`. D now lets a group's update time go back after a wrong date. No limit rests on D.
- **The words.** The rows of the 17 unchanged limits had kept their words, but for that of 3101, which lost the half about 3057. The page has since been rewritten in whole sentences, with the same facts.
- **The remedies** are the same. That of 3094 now names HTTP, since Java's default transport has changed with its version 3.
- **The tests.** All 22 have a test that is expected to fail, and CI skips none. That of 3094 now allows repeatable commits, and that of 4970 shows what its fix has left. The second way of 5271 still has none.

135, 307, 305 and 3100 still pass only [by the letter](#limits-only-by-the-letter), and the README names them.
