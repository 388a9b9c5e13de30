# What Quorate promised at `ebd6ebc`

*Each promise of that commit, with an independent verdict.*

An independent review made this list, so that the system can be checked against it again after every change. It holds each promise about
correctness in the customer's requirements (the *brief*), and in README.md, CHANGELOG.md and docs/ at commit `ebd6ebc`. It leaves out promises of speed.

**The list is frozen.** It describes that commit, with the exceptions that the documents then made, and a fix does not change a row.
Ids never change, and a later promise gets a new id. [The verdicts](#verdicts) follow the list. For what holds today, read [the guarantees](../../docs/guarantees.md) and
[the known issues](../../docs/known-issues.md).

**The brief outranks the documents.** Where a document carved an exception out of one of the brief's promises, the row says **Carved out**.
Behaviour inside such an exception keeps the document's row (G, C, O and so on), but breaks the brief's (B), and is a bug.

A *record* is what clients and operators sent and got back, with the times of both, and the list of faults. "Not from a record" means that it takes more than that.
A *current read* is a `STRONG` read, or all the reads of one transaction. A *snapshot read* is an `EVENTUAL` one. A *retryable error* is `UNAVAILABLE`,
`ABORTED`, `DEADLINE_EXCEEDED` or `RESOURCE_EXHAUSTED`.

Among the sources, "Guarantee 4" is promise 4 of docs/guarantees.md at that commit, and other names are pages of docs/. "Promise 1" to "Promise 5",
"Failure 1" to "Failure 3" and "opening paragraph" are parts of the brief, which the rows B1 to B16 restate in full.

A second review added B16, C18, C19, D9, D10, O18, O19, S11 and L4 to the first 89, from the same sources.

The documents' assumptions (docs/guarantees.md) are these. The brief itself states none but "up to any two regions" and "a majority".

| | Assumption |
|---|---|
| A | Disks keep what `fsync` confirmed. Nothing is assumed of the rest. A power loss, a full disk, or a bad block among the rows never counts as a lost disk, in any number of regions |
| B | At most two of a shard's five disks are lost, old or damaged before they have recovered. A replaced node counts as one. Nobody vouches for an old disk or restores a machine's memory, and no node lies |
| C | Clocks run within 5% of each other, whatever they show. It is not needed with `readers = "none"` |
| D | Most regions' wall clocks are right to within minutes, and a commit is sent again within ten minutes |
| E | A healthy region is in good standing and reaches two other such regions in time. A rebooted node needs three peers in good standing, or all four in any state |

## B: the customer's brief

| Id | Promise | Source | Assumes, and exceptions | A record shows it broken by |
|---|---|---|---|---|
| B1 | When a write is acknowledged, at least three of the five regions have chosen it | Promise 1; README ("on disk in three regions") | A | A commit that was sent and acknowledged while its node could reach fewer than two other regions, or while three disks could not sync |
| B2 | An acknowledged write survives the loss of any two regions. No acknowledged message ever vanishes | Promise 1; opening paragraph | At most two regions lost. **Carved out:** a write that a wrongly executing replica acknowledged is no longer served after a repair (G17). Three old disks after reboots lose writes silently (B). A group whose copies all have bad blocks is never served again | An acknowledged commit that a final read, in any region, does not reflect, or a group that changes although nobody writes it |
| B3 | Within a group, every replica applies the same entries in the same slot order | Promise 2; opening paragraph | **Carved out:** replicas may differ for a second or two after a bug or bad hardware (G17) | Two reads of a group whose histories are not prefixes of one list, two regions that differ at rest, or a difference in `quorate verify` |
| B4 | Transactions within a group are serializable | Promise 2 | **Carved out:** with `optimistic_reads`, a read-write transaction that does not commit may have read a stale state | A committed transaction that read anything but the state just before its own place in the group's order, or reads of one transaction that fit no single state |
| B5 | A current read in any region reflects every write acknowledged before it began. A user sees their own latest write at once, anywhere. A stale replica catches up or forwards, and never answers stale | Promise 3; opening paragraph | **Carved out:** C, which the brief does not state. With `optimistic_reads`, the reads of a read-write transaction are only a snapshot. Guarantee 4 is "about one reply" | A current read, in whole or in any part, that fits only states from before a write that had been acknowledged when the read began |
| B6 | A snapshot read may lag, but always shows a committed prefix of the log, and never part of a transaction | Promise 4 | **Carved out:** guarantees 4 to 6 are "about one reply". A lookup with deferred keys, or a query of several batches, outside a transaction, may show part of a transaction, although the official clients present it as one read (beyond 1,000 results, 2 MiB or a quarter of a second of work) | One read, as its caller sees it after the client library has followed `deferred` and `NOT_FINISHED`, that fits no single state of the group, or that shows a write which never committed |
| B7 | The same holds for a current read: it shows one state of the group, and never part of a transaction | Promises 2, 3 and 4 together | **Carved out:** as B6 | As B6, for a `STRONG` read |
| B8 | Without a majority, a write fails, and with a retryable error | Promise 5 | **Carved out:** `UNKNOWN` for a commit that is sent again after ten minutes (D) | A valid commit that meets no majority and succeeds, hangs beyond its deadline at a running node, or gets an error that is not retryable |
| B9 | On conflict, a write fails with a retryable error. A write that is said to have failed for good has not committed | Promise 5 | **Carved out:** a second, different commit under one transaction id may be told `ABORTED`, and `Rollback` may succeed, although the first applied (G11). A commit over several groups without a transaction may have written some of them, whatever its error | A conflicting commit with any error but a retryable one. A transaction that is in the log although any of its calls was told `ABORTED`, or its `Rollback` succeeded |
| B10 | Of two conflicting transactions, at most one commits | Promise 5 | | Two committed transactions of which the later had read something that the earlier then changed, by lookup, query or aggregation |
| B11 | The store keeps working correctly when a whole region goes dark, and with any two gone | Opening paragraph; promise 1 | **Carved out:** with two regions dark, a third machine that reboots waits for an operator (E). A read-write transaction's reads get `UNAVAILABLE` while its home is out of reach | Reads or writes that go on failing in three regions which run and reach each other |
| B12 | A hot group with 80 writers a second does not collapse: conflicts are resolved quickly | Failure 1 | | A stretch of seconds without faults in which a hot group commits nearly nothing |
| B13 | A region that returns from a long partition with very many stale groups answers correctly, its reads do not stall, and its catch-up does not flood the WAN | Failure 2; operations (`catch_up_mbit`) | **Carved out:** a region that gets its full load back at once is slow for some seconds, and near saturation fails some calls (README) | Stale answers or lasting failures in the region after a heal. The WAN's load is not from a record |
| B14 | A region that is slow or cut off stops serving local current reads before it goes stale | Failure 3 | C | A current read at a cut-off, slow or paused node that misses a write which was acknowledged elsewhere before it began |
| B15 | Writes elsewhere do not go on waiting for a region that is slow or cut off | Failure 3; protocol ("one lease at most, and only once") | | Commits in healthy regions that stay slow or fail for as long as another region is dark |
| B16 | An acknowledged write is never undone by an older call that had already failed | Opening paragraph ("no acknowledged message may ever vanish") | **Carved out:** after `UNAVAILABLE` or a time-out, a write "may still commit", with no limit in time. No server can tell a call that the client's own network delays from a new one | A commit whose call failed, was cancelled, timed out or lost its node, and that applies after a write to the same group which was sent more than a few seconds later |

## G: the guarantees

| Id | Promise | Source | Assumes, and exceptions | A record shows it broken by |
|---|---|---|---|---|
| G1 | An acknowledged write is never lost, even with any two regions gone for good, and after any number of crashes, power losses and full disks | Guarantee 1; storage ("a crash loses … none that a sync has confirmed") | A, B | It is missing from its group's history in any region, or a group that nobody writes changes |
| G2 | Every replica applies the same writes in the same order | Guarantee 2 | A, B | Two histories of a group that are not prefixes of one list, or a difference in `quorate verify` |
| G3 | Transactions are strictly serializable. Of two that conflict, at most one commits | Guarantee 3 | A, B, C | A replay in the log's order in which a transaction reads, finds or sums something else than it did, or an order that contradicts real time |
| G4 | Each reply to a current read reflects every write acknowledged before it began, in any region, also when it comes from the cache of answers | Guarantee 4; storage ("a hit needs the same lease or barrier") | A, B, C | A reply that fits only states from before such a write |
| G5 | Once any current read has seen a write, every later current read does | Guarantee 5 | A, B, C | A reply that fits only states before one that an earlier current read saw |
| G6 | Each reply to a snapshot read shows a committed prefix of the log. Two may go backwards if they reach different nodes | Guarantee 6 | A, B | A reply that fits no state, or only one with a write that had not been sent |
| G7 | A valid request gets no error but a retryable one, or an `ALREADY_EXISTS`, `NOT_FOUND` or `FAILED_PRECONDITION` that is true | Guarantee 7; compatibility | D, and the limits of C14. A commit after its `Rollback` gets `INVALID_ARGUMENT` | Any other code, or one of those three that no state of the group during the call justifies |
| G8 | A transaction that was told `ABORTED` never commits, in any group. Nor does a commit whose every error said "Nothing was written" or "This call did nothing" | Guarantee 8; overload | A, B. Except G11 | It is in the history, or another copy of it is acknowledged |
| G9 | A transaction's commit may be sent again, to any node. It applies at most once, and each copy gets the same results, or `ABORTED` if the first never reached the log | Guarantee 9; compatibility | A, B, D. A commit without a transaction id is a new commit each time | A write that is twice in the history, or two answers that differ |
| G10 | `Rollback` succeeds only for a transaction that never commits, also when it races with the commit. A commit first sent after it never applies | Guarantee 10 | A, B. Except G11 | A successful `Rollback` of a transaction that is in the history |
| G11 | If a client sends commits for two groups under one transaction id, at most one applies. The second, or a read of the other group, may be told `ABORTED`, and `Rollback` may then succeed, only if the home is out of reach, has restarted or has forgotten. The first, sent again, still gets its true result | Guarantees, below the table; compatibility | This is the exception to G8 and G10, and breaks B9 | Both apply, the first is told `ABORTED` although it applied, or the exception happens while no fault is active |
| G12 | What is read is what was written, to the byte, also from a damaged disk or over a damaged link | Guarantee 11; security (checksums) | None | A value that no commit wrote to that key |
| G13 | Any three healthy regions read and write, whatever the other two do | Guarantee 12; operations | E | A read or a write there that fails for 20 s |
| G14 | Nodes recover by themselves from a crash, a reboot, and an old, empty or damaged disk. Shards move while traffic flows | Guarantee 13; operations ("When something is lost") | A, B, E. Except a node displaced by its copy, in two cases (O6) | A node that is not ready 90 s after a heal, or a move that does not end |
| G15 | Snapshot reads go on without a majority, and at the nodes that are left when three disks are lost | README; compatibility; operations | The node runs and holds the shard. With tokens, see S4 | Snapshot reads that fail at a running node, in good standing, which is cut off |
| G16 | All reads of one transaction, which may be read-only, show one state of its group, through all deferred keys, batches and pages. A transaction does not see its own writes | Guarantees; compatibility | | Replies of one transaction that fit no single state |
| G17 | Replicas that come to differ notice within seconds and raise an alert. One that a majority contradicts saves its copy in `diverged` and takes theirs. With no majority the group answers `UNAVAILABLE` until an operator chooses. Other groups are not affected | Guarantees ("If replicas come to differ"); protocol 8 | A repair takes back no answer, and corrects no mistake of a majority | A lasting difference that no metric shows. Any rise of `quorate_groups_diverged_total` without a planted fault shows G2 broken |
| G18 | A node stamps a write only with a time that a majority has confirmed in the last minute, and otherwise answers `UNAVAILABLE`. Wrong clocks in a minority never cause a stamp more than two minutes ahead. What clocks show does not matter to safety | Assumptions C and D; mistakes | D | An update time more than two minutes ahead of the true time, or a group that refuses writes after the clocks are right |
| G19 | An expensive request delays only its own group and project | Guarantees; compatibility ("Sharing a node") | A very large commit holds up other writes while it is stored. There are no quotas | Another project's ordinary calls that fail, or stall, beside it |

## C: the API

| Id | Promise | Source | Assumes, and exceptions | A record shows it broken by |
|---|---|---|---|---|
| C1 | Google's Python, Go, Node and Java clients work unchanged, over gRPC and protobuf over HTTP/1.1, if each transaction and query stays in one group | README; compatibility | The listed differences | A valid call of such a client that is refused or misread |
| C2 | Every value type, arrays, embedded entities and unindexed values come back as written. Projects, databases and namespaces are apart, and exist once named | Compatibility | Datastore's limits | A changed value, or an entity that is seen in another namespace or project |
| C3 | A lookup of up to 1,000 keys accounts for each key once, as found, missing or deferred, and following `deferred` comes to an end | Compatibility | | A key that is in none or two of the lists, or a reply that makes no progress again and again |
| C4 | A lookup, and a commit outside a transaction, are atomic within each group | Guarantees; compatibility | One reply. A failed commit over several groups may have written some of them | A state with only some of one commit's mutations of one group |
| C5 | Insert fails with `ALREADY_EXISTS`, and update with `NOT_FOUND`, exactly when that is so. Upsert, delete, masks and the six transforms do what Datastore's do | Compatibility | | A committed insert over an entity, a committed update of none, or a result that differs from the replay |
| C6 | A commit that gets `ALREADY_EXISTS`, `NOT_FOUND`, `FAILED_PRECONDITION` or `INVALID_ARGUMENT` wrote nothing | Compatibility ("Errors and retries") | Except a commit over several groups without a transaction | Such a commit in the history |
| C7 | An entity's version is its update time in microseconds, and rises with every write, even one that changes nothing. Commits and reads agree on versions and on create and update times, in every region | Compatibility | | A version that does not rise, also across a delete, or two reports of one write that differ |
| C8 | A mutation with `base_version` or `update_time` applies only if that matches. Otherwise it is skipped and reported as a conflict, or fails the commit | Compatibility | | One that applied over another version, or was refused although it matched throughout |
| C9 | Ancestor queries give Datastore's results: comparisons, `IN`, `NOT_IN`, `OR`, orders with ties by ascending key, kindless, keys-only, projections, `distinct_on`, offsets and limits. Regions and indexes never change a result | Compatibility; storage | Batches may end at different places | A reply that differs from a plain evaluation over every state that it may show |
| C10 | A cursor continues exactly after its result, at any node. One that is damaged, or is from another query or project, gets `INVALID_ARGUMENT` | Compatibility; security | The next batch may show a later state | A result that is skipped or repeated although it did not change, or a damaged cursor that has any other effect |
| C11 | Count, sum and average go over all the results. A sum is exact until it is rounded once, and the same in every region | Compatibility | Datastore's rule for one property with a limit | An aggregation that fits no state, or two regions that differ |
| C12 | `AllocateIds` never gives an id twice, and counts between 2^51 and 2^52. An incomplete key in a commit gets a random id below 2^53, which never overwrites an entity | Compatibility | `ReserveIds` records nothing | An id that is given twice or is out of range, or an entity that is not under the key which its commit reported |
| C13 | Any node takes any call of a transaction. It lives for 270 s, or 60 s idle. While no region reaches its home its reads get `UNAVAILABLE`, after the home's restart `ABORTED`, and its commit gets its earlier result or `ABORTED` within about 2 s. A read-only transaction never writes | Compatibility | Limits on open transactions (L3) | A sound call that is refused for reaching another node, an earlier expiry, or a commit that stays undecided |
| C14 | A read or a transaction beyond a stated limit gets `INVALID_ARGUMENT` (or `ABORTED`, where stated) that names the limit, and has no effect. One within the limits is served. A read ends within 4.5 s. Indexes never refuse a write | Compatibility ("What one read may cost", "What one transaction may cost") | | A request within the limits that is refused for good, or one beyond them that has an effect or harms the node |
| C15 | Within the limits, a transaction is aborted for conflict only if an entity that it looked up has changed, or a changed entity was or is among the results of one of its queries | Compatibility | The last 2,048 changes, five minutes, and a live home | An `ABORTED` without a fault, while nothing that it read had changed |
| C16 | A transaction over several groups, a query without an ancestor, `read_time`, GQL and the like get `UNIMPLEMENTED`, and do nothing. JSON and compressed requests are refused | Compatibility ("Not there yet") | | Such a request that is answered, or has an effect |
| C17 | A commit that is sent again after its outcome was forgotten, which takes ten minutes, gets `UNKNOWN`, and still applies at most once | Assumption D; compatibility | D | `UNKNOWN` within ten minutes, or a second application |
| C18 | Go and Java apply a transaction once, because they run it again only after a successful `Rollback`. A code that means "Nothing was written" is true as the program sees it | Compatibility ("Errors and retries") | ndb runs a transaction again even if `Rollback` fails. While the home is out of reach, `Rollback` may get `FAILED_PRECONDITION` | An error of `Rollback` with which a client runs a committed transaction again or reports it as refused, or a `Rollback` that keeps failing although a majority can tell that the transaction never commits |
| C19 | A transaction is the same whether `BeginTransaction`, its first read or its commit begins it, through any official client | Compatibility ("What works"); README | Python cannot follow deferred keys in the first read with `begin_later=True` | A lost update, or reads of two states, in a transaction that a client began with its first read |

## D: disks and the store

| Id | Promise | Source | Assumes, and exceptions | A record shows it broken by |
|---|---|---|---|---|
| D1 | A crash or a power loss, in any number of regions and at any moment of a checkpoint, loses no confirmed change, is never taken for damage, and needs no operator | Storage; assumption A; operations | A. With a damaged group, a power cut everywhere may need `vouch` | A lost write after it, a store that is kept aside, or a cluster that does not return |
| D2 | A full disk, even in every region, loses nothing and is not damage. The node stops voting, passes requests on, and comes back by itself when there is room. So it does after any disk error | Mistakes; operations; architecture | | A lost write, a kept store, or a node that stays down after there is room |
| D3 | A file of the store that is cut, edited, deleted or older is noticed. The store is kept aside until the node has been in good standing for ten seconds, and the node recovers from the others. Old log segments may be deleted while it is stopped | Mistakes; storage; operations | B. Damage to the last write counts as an old disk | A wrong answer or a lost write after it, or a node that does not recover |
| D4 | A bad block among the rows costs only the copies of the groups that it held. They are never served from there, and are repaired while one sound copy is as far on, in any number of regions. The scrubber reads every file in each `scrub_every_s` | Storage ("Bad blocks"); operations | Other bad blocks cost the whole disk. If all copies are damaged, the group is lost | Wrong or missing rows, a group that stays unavailable although a sound copy is in reach, or other groups that fail |
| D5 | A read sees one moment of its group, whatever a checkpoint does, and wherever its rows are: in the 3 KB record, in overflow rows or in memory. A group that is emptied and filled again keeps its place in its log | Storage ("One read"); capacity | | A row that is missing, doubled or back from the dead, as a group grows, shrinks or is emptied |
| D6 | A cached answer is dropped when an entity of its kind changes, or its group is replaced or deleted. Transactions do not use the cache | Storage | | A repeated query whose reply is stale, or has a stale version |
| D7 | Building or dropping an index, and a crash meanwhile, changes no answer | Storage; compatibility | | A query whose results differ between nodes, or from the replay |
| D8 | A node's folder stays near twice the live data, old log segments are kept for an hour at most, and deleted data is freed | Storage; operations ("Sizing"); capacity | At least 32 MB of log. A deleted group keeps about 174 bytes for ever. A refill may take three times the data | Not from a record: a folder that grows without bound |
| D9 | Once a write, a sync or a checkpoint has failed, the process writes nothing more to the store and confirms nothing more. A replica never votes with a promise or a head that it cannot read | Storage ("Opening a store", "Bad blocks") | A | Not from a record alone: a vote or an acknowledgement that rests on such a disk |
| D10 | Nothing that is left in a recycled segment, or that a client has put inside an entity, passes for a frame or a record of the vote log | Storage ("The vote log") | None | A change that nobody made, or a store that is called damaged, after a restart |

## O: operations and mistakes

| Id | Promise | Source | Assumes, and exceptions | A record shows it broken by |
|---|---|---|---|---|
| O1 | No start of a node creates anything. `cluster create` needs every founder, empty and with equal settings. It may be interrupted, repeated or run everywhere at once, and changes nothing in a cluster that exists. `--create` does nothing. A cluster that is created again never mixes with the old one's disks | Operations; mistakes; CHANGELOG | | Two clusters, a wiped founder that votes before it has recovered, or a creation that cannot be finished |
| O2 | A node with another node's folder, another region, other `regions` or `shards`, a folder in use, a counter inside its folder, or a format or peer of an older release is refused. A refusal says what is wrong, and changes nothing | Mistakes; CHANGELOG; operations | | Such a node that serves or votes, or a changed folder |
| O3 | A node that cannot serve stays up: `/livez` succeeds, and `/readyz` and its answers say why. No request, from anybody, ends a node or makes it hang | Mistakes; guarantees (hostile clients); architecture (a panic ends the process) | | A process that ends, or stops answering, without being told to |
| O4 | A node's addresses may change, even all at once, with no majority. A node may move with its disk | Operations; mistakes | Each node knows another's new address | Nodes that do not find each other, or a lost write |
| O5 | A clone, a snapshot, or a new node with a running node's name is refused and serves nobody. The original notices nothing. Snapshots of all nodes never mix with the live cluster | Mistakes | Copies that cannot reach the live nodes may become a cluster of their own | Any answer from the copy, or failures at the original |
| O6 | A copy that starts while the original is down or out of reach takes its place, and no write is lost. The original is refused meanwhile, and returns by itself once the copy is gone (after 15 s, if the copy has served) | Mistakes; operations | It waits for an operator if the copy may have a write's last copy, or it had only just moved or been wiped | A lost write, a stale current read at either, or an original that stays out |
| O7 | `workers` may change at any restart, and nodes need not agree. Old names of settings are accepted | Operations; CHANGELOG | `partitions` and `shards` are fixed | Any other promise broken after such a restart |
| O8 | A node that is stopped with `SIGTERM` gives up its leases first, and ends. Restarting one region at a time loses nothing and stops no service | Operations ("Upgrading") | | A process that does not end, or failures elsewhere |
| O9 | `cluster add`, `drain` and `rebalance` run while traffic flows, can be interrupted and run again, and add no lost disk. A spare passes requests on | Operations; protocol 7 | B | A lost write or wrong answer during a move, or a move that never ends |
| O10 | A node that is silent for `rebuild_after_s` has its shards rebuilt in its region. Nothing is written off: a shard without three other good copies waits for it, and it can be added again | Operations; mistakes | | A write that is lost although that node's disk had it, or shards that stop |
| O11 | `cluster replace` is refused for a running node with shards, and unless three other copies of each shard are in good standing. A retired name is refused for good | Operations; mistakes | | A replacement that is accepted then, or a retired node that serves |
| O12 | With three disks of a shard empty or proved old, the shard stops, and keeps its copies. It never goes on silently without acknowledged writes | Assumption B; operations | Three old disks after reboots cannot be told | Current reads that succeed and miss an acknowledged write |
| O13 | `cluster salvage` changes nothing without `--accept-data-loss`, is refused where it is not needed, keeps all that any remaining copy has, leaves each group a prefix of its log, and covers one loss only. A disk from before it stays out | Operations; mistakes; protocol 7 | An undecided write may follow a gap | A write that a remaining copy had and that is gone, or replicas that differ afterwards |
| O14 | `restore-store` rebuilds every readable group of a kept store, deletes nothing, and refuses a running node, a foreign store or an unreadable one. A restored store compares with its peers before it votes | Operations; mistakes | | A write that a kept store had whole and that is gone, or a changed kept store |
| O15 | `quorate vouch` ends a rebooted node's wait. It is refused if the counter, a peer, the address or the machine shows the disk to be old or moved, and for a restored store | Operations; mistakes | It cannot see an older copy in the same place after a reboot | A vouch that is accepted against such evidence, or that does not end the wait |
| O16 | `quorate verify` compares all five copies of everything, and reports each difference and each damaged group. `diverged show` reads a saved copy, and `diverged keep` makes the replicas equal while the others save theirs | Operations | | It reports agreement while regions answer differently, or a difference that is not there |
| O17 | The console and `quorate status` work without a majority. The metrics and alerts have the names that the changelog gives | Operations; CHANGELOG | | A status that fails at a cut-off node, or an alert whose metric is missing |
| O18 | Nothing deletes a copy in `diverged`, or a damaged store that a node kept at the time of a salvage. A node that starts on a disk from before a salvage deletes nothing of those shards | Guarantees ("If replicas come to differ"); operations; mistakes | None | Not from a record: such a file that is gone |
| O19 | A node with a wrong clock is outvoted, and writes again without a restart once its clock is right. A node whose `counter_dir` is full waits and says so, and one whose `counter_dir` fills later is not harmed | Mistakes | D | A node that stays out after the cause has gone |

## S: security

| Id | Promise | Source | Assumes, and exceptions | A record shows it broken by |
|---|---|---|---|---|
| S1 | A node listens beyond loopback only with `[tls]` and `[clients]`, or `--insecure` | Security | | An open port without them |
| S2 | Every path but the health checks needs a token with the stated right on that project: `read`, `write`, `read` on all for metrics, `admin` for the rest. Nothing that a `read` token does reaches a log | Security ("Tokens") | | A call that is served with no token or too weak a one |
| S3 | A revoked token is never honoured again: no current read or write once a majority has confirmed the revocation, and nothing once all have. It is checked again before each write is sent and each result is returned | Guarantee 14; security | A, B, C. Nodes that the command named, and nodes that lost their disk and reach only those, serve it snapshot reads and `GET`. A provisional revocation binds only the nodes that answered | Such a call that is served after `token revoke` returned |
| S4 | A node whose list of tokens is not confirmed serves only snapshot reads, `GET` and revocations. One that cannot trust its disk serves nothing until a majority has answered it | Security; mistakes | | Anything more that it serves |
| S5 | `root_token_hash` counts only in a cluster without tokens. `recovery_token_hash` restores an admin. A secret is shown only once a majority has stored its token, and nodes store only hashes. A revoked admin cannot lastingly revoke others at a cut-off node | Security; mistakes | | A revoked root that works again, or a token that was shown and is lost |
| S6 | Only a certificate of this cluster, for that very name, gets in at the peer port. A `--clients-only` certificate does not | Security | A node's certificate is worth an admin token | A peer that is accepted with any other |
| S7 | A retired node's name and certificate are refused by every node that has the new map, for good, and it serves nobody once it is told | Security; mistakes | A node that missed the retirement still trusts it, which gives a lasting way in | A retired node that joins or serves through a node that knew |
| S8 | Certificates are renewed without a restart. A bad one is not taken up. `quorate cert` never replaces an authority, and writes nothing when it refuses | Security; mistakes | Certificates expire without a warning | Not from a record: a cluster that splits, or a changed `ca.key` |
| S9 | Projects are apart: no call reads or writes another's data, and a transaction id or a cursor is refused in any project but its own | Security | | Data, or a handle, that works across projects |
| S10 | Requests from other sites' pages are refused. A node without tokens answers HTTP only under an address, a name without dots or one of `client_hosts`. The command line escapes control characters | Security; mistakes | | Such a request that is served, or a raw control character in the output |
| S11 | Revoking a token revokes no other, and `token list` shows who made each. Changing authorities, with both in every `ca` file first, keeps the cluster whole, and removing the old one shuts out a stolen key | Security | Tokens and nodes that the thief has already made must be found in `token list` and `status` | A node or a client that is cut off by that procedure, or a stolen key or its token that works unseen after it |

## L: limits and overload

| Id | Promise | Source | Assumes, and exceptions | A record shows it broken by |
|---|---|---|---|---|
| L1 | An overloaded node refuses with `UNAVAILABLE`, names the node, the class and the limit, and the refused call did nothing. Votes, pings and applies are never refused. After the overload it serves again | Overload; CHANGELOG | Latency may take some seconds to settle | A refusal with another code or no limit, a refused commit that applied, or refusals that outlast the load |
| L2 | Memory does not grow with idle groups, and stays within 1.5 times `cache_mib`, the other caches, and the stated limits for requests (5.5 GiB with eight workers). One read takes about 32 MiB at most, and stops when its caller leaves | Operations ("Sizing"); compatibility; storage; protocol 6 | The threads that apply expensive entries are only estimated | Not from a record: a process whose memory exceeds that sum, or grows without bound |
| L3 | No project, connection or stranger can fill a node's limits on connections, requests, bytes or open transactions for the others. Each gets at most the stated share, and a bad connection harms only itself | Compatibility; security ("What a connection may take"); overload | Floods of new connections need a firewall. There are no quotas | A well-behaved client of another project that is refused for as long as the flood lasts |
| L4 | The rows that open transactions keep alive are bounded, and the transactions that keep most are aborted first. So is the work that a restart must repeat | Storage ("Checkpoints") | None | Not from a record: memory, or the time of a restart, that grows without bound |

## Verdicts

These verdicts are of commit `bc88346`. Only the fixes of bugs 1082 and 1084 changed the system's code afterwards. An independent review, which wrote none of the system, built a recorder of what clients send and get back
while nodes fail under load, with every node a process of its own. It shares no code with `check/`, and is not a part of this repository. It imitates the official clients.
One run of 30 minutes, with TLS, tokens and one node in each region, went through all of its 33 kinds of round and all of its workloads: 3,057,362 calls and 407 faults.
**It found no lost write and no wrong answer. It failed on G17, C14, O3, for the reasons [below](#the-runs-of-bc88346).** Two long runs of `quorate-check` passed.
Sixteen promises that the recorder does not reach have their verdicts from [drills](#the-drills), which all passed. Other commits have only their [list of runs](#all-runs-since-ebd6ebc) here.

| Verdict | Promises | Meaning |
|---|---|---|
| Held | 72 | The recorder or a drill exercised it as often as "Cases" says, and no run broke it. A small count is weak evidence |
| Broken | 3 | A run broke it |
| Broken by a known issue | 23 | No run broke it, but an [open bug](../../docs/known-issues.md) does. Each bug is listed under the promises that it breaks most directly |

| Id | Verdict | Cases | Evidence |
|---|---|---|---|
| B1 | Held | 8,987 | |
| B2 | **Broken** by a known issue | 317,561 | Known issues 262, 463. It held in the run |
| B3 | Held | 10,342 | |
| B4 | Held | 348,987 | |
| B5 | **Broken** by a known issue | 1,345,788 | Known issues 415, 463, 514. It held in the run |
| B6 | Held | 268,360 | |
| B7 | Held | 1,068,834 | |
| B8 | Held | 17,974 | |
| B9 | **Broken** by a known issue | 178,514 | Known issue 307. It held in the run |
| B10 | Held | 69,468 | |
| B11 | **Broken** by a known issue | 29,500 | Known issues 130, 261, 460, 483, 892. It held in the run. It has a [cost](#refusals-that-count-as-costs) |
| B12 | Held | 12 | |
| B13 | Held | 1,200 | |
| B14 | Held | 79,207 | |
| B15 | Held | 3 | |
| B16 | Held | 9,622 | |
| G1 | Held | 317,561 | |
| G2 | Held | 10,342 | |
| G3 | Held | 69,468 | |
| G4 | **Broken** by a known issue | 1,066,269 | Known issue 415. It held in the run |
| G5 | Held | 1,345,788 | |
| G6 | **Broken** by a known issue | 267,164 | Known issue 827. It held in the run |
| G7 | Held | 439,992 | It has a [cost](#refusals-that-count-as-costs) |
| G8 | Held | 116,494 | |
| G9 | Held | 79,443 | |
| G10 | Held | 41,078 | |
| G11 | Held | 41,884 | |
| G12 | **Broken** by a known issue | 1,218,769 | Known issue 502. It held in the run |
| G13 | **Broken** by a known issue | 22,340 | Known issues 483, 670, 815, 892. It held in the run |
| G14 | **Broken** by a known issue | 148 | Known issues 460, 462, 610, 815, 951. It held in the run |
| G15 | **Broken** by a known issue | 1,311 | Known issues 505, 987. It held in the run. It has a [cost](#refusals-that-count-as-costs) |
| G16 | Held | 279,519 | |
| G17 | **Broken** | 4,205 | Known issue 1083. [Four times, two large groups could not be compared within 60 s](#the-runs-of-bc88346). A seed of the simulator broke it too, through bug 1082, which has since been fixed |
| G18 | **Broken** by a known issue | 317,561 | Known issue 923. It held in the run |
| G19 | **Broken** by a known issue | 40 | Known issue 972. It held in the run |
| C1 | **Broken** by a known issue | 1,838,935 | Known issues 135, 305, 307. It held in the run. It has a [cost](#refusals-that-count-as-costs) |
| C2 | Held | 1,218,769 | |
| C3 | Held | 682,664 | It has a [cost](#refusals-that-count-as-costs) |
| C4 | Held | 143,329 | |
| C5 | Held | 49,848 | |
| C6 | **Broken** by a known issue | 35,985 | Known issue 307. It held in the run |
| C7 | Held | 1,804,723 | |
| C8 | Held | 44,018 | It has a [cost](#refusals-that-count-as-costs) |
| C9 | **Broken** by a known issue | 1,058,436 | Known issue 502. It held in the run |
| C10 | **Broken** by a known issue | 39,929 | Known issue 415. It held in the run |
| C11 | Held | 97,835 | |
| C12 | Held | 296,501 | |
| C13 | Held | 26,094 | |
| C14 | **Broken** | 1,838,935 | Known issue 660. [Answers came too late](#the-runs-of-bc88346). It has a [cost](#refusals-that-count-as-costs) |
| C15 | Held | 248 | |
| C16 | Held | 46 | [Drills](#the-drills). Compressed gRPC calls were not tried |
| C17 | Held | 292 | |
| C18 | **Broken** by a known issue | 204,025 | Known issue 305. It held in the run |
| C19 | Held | 20,709 | It has a [cost](#refusals-that-count-as-costs) |
| D1 | Held | 86 | It has a [cost](#refusals-that-count-as-costs) |
| D2 | Held | 17 | |
| D3 | Held | 10 | |
| D4 | Held | 13,009 | |
| D5 | Held | 22,715 | |
| D6 | Held | 607,261 | |
| D7 | Held | 98,030 | |
| D8 | **Broken** by a known issue | | Known issue 46. `the_log_stays_within_its_limit_and_reuses_its_files`, `a_small_store_stays_small_however_often_it_is_opened` |
| D9 | Held | 12 | [Drills](#the-drills). Only syncs were made to fail. Promises and heads that cannot be read were not tried |
| D10 | Held | 10 | [Drills](#the-drills). Only frames were planted, and no single records |
| O1 | Held | 1 | |
| O2 | Held | 29 | [Drills](#the-drills). Older releases were not tried |
| O3 | **Broken** | 243 | Known issue 660. [Answers came too late](#the-runs-of-bc88346). It has a [cost](#refusals-that-count-as-costs) |
| O4 | Held | 18 | [Drills](#the-drills) |
| O5 | **Broken** by a known issue | 1,388 | Known issue 514. It held in the run |
| O6 | **Broken** by a known issue | 9 | Known issue 462. It held in the run |
| O7 | Held | 92 | |
| O8 | Held | 6 | |
| O9 | Held | | Only the runs of `quorate-check` exercised it. They added 39 nodes and drained 13 |
| O10 | Held | 8 | [Drills](#the-drills) |
| O11 | Held | 13 | [Drills](#the-drills) |
| O12 | Held | 32 | |
| O13 | **Broken** by a known issue | 434 | Known issues 856, 1016. It held in the run |
| O14 | Held | 6 | |
| O15 | Held | 13 | [Drills](#the-drills). Another machine id was not tried |
| O16 | Held | 2 | |
| O17 | Held | 50 | [Drills](#the-drills). The console's files and data were fetched, but no browser drew them |
| O18 | Held | 9 | [Drills](#the-drills). The file in `diverged` was put there by hand |
| O19 | Held | 5 | |
| S1 | Held | 22 | [Drills](#the-drills) |
| S2 | Held | 49,325 | It has a [cost](#refusals-that-count-as-costs) |
| S3 | **Broken** by a known issue | 106,210 | Known issue 568. It held in the run |
| S4 | Held | 979 | |
| S5 | Held | 8,178 | |
| S6 | Held | 14 | [Drills](#the-drills) |
| S7 | **Broken** by a known issue | 3 | Known issue 570. It held in the [drills](#the-drills) |
| S8 | Held | 20 | [Drills](#the-drills) |
| S9 | Held | 1,218,769 | |
| S10 | Held | 57 | [Drills](#the-drills) |
| S11 | Held | 19 | [Drills](#the-drills). Two tokens with one id were not tried |
| L1 | Held | 280 | It has a [cost](#refusals-that-count-as-costs) |
| L2 | Held | 5 | |
| L3 | Held | 40 | |
| L4 | Held | 4 | [Drills](#the-drills). The peak was 518 MiB, where 1,000 are allowed |

### The runs of `bc88346`

The recorder had ten cores of a machine with 32, and each run of `quorate-check` had six. They shared one disk with the other checks. The median load average was 70, and it was 100 to 135 for the last ten minutes. No run was repeated.

**The recorder failed** on C14, O3 and G17. The late read took 7.04 s. The judge allows a `Rollback` 15 s and the documents 17 s, and the two that it printed took 16.0 and 17.0 s.

| Case | Times |
|---|---|
| A read took over 7 s at a running node, in a group that one replica executed wrongly (round wrong-dark) | 1 |
| A rollback ended only after 15 to 20 s at a running node | 7 |
| The replicas were not equal 60 s after a wrong execution | 4 |

**Two large groups stayed behind (G17).** In the last 400 s of the load, the replicas of two groups with large commits were up to 116 slots apart, although all of them advanced. So in four rounds in a row, `quorate verify` could not compare those groups within 60 s.
It found no difference. That began after the load average had risen, and workers reported turns of about 100 ms on full cores. But a node mostly waited for a core in only 34 seconds, against 833 in the first run of `cd3fcfb`, which had no such lag. **The cause is not confirmed, a later fix may have a part in it, and it has no test.** It is known issue 1083.

**Both runs of `quorate-check` passed,** with 3,967,303 operations and 830 faults together, and so did the drills. Of 164 scripts from outside examinations, 161 found their faults fixed. The other three show known issues 46, 261 and 262. The script for bug 320 was run apart, at `549f0ca`, and found its fault fixed.

**One seed of the simulator failed.** The 500,000 fresh seeds from 150,000,000 had passed shortly before the last fixes. Of the 500,000 from 160,000,000 at `bc88346`, seed 160405115 had a right copy replaced that was not kept aside (G17). No answer was wrong.
That is [bug 1082](../bugs/bug-1082-a-late-answer-to-a-repair-replaces-a-right-copy.md), which `549f0ca` has fixed.

**Commit `549f0ca`,** after which only the small fix of bug 1084 came, passed 500,000 fresh seeds from 170,000,000. The recorder went once through all its rounds there, on ten cores that it shared with the outside scripts. It found no lost write and no wrong answer, **and it failed too.**
In it, 618 reads took over 7 s (C14), seven commits had no answer in 15 s, and eleven rollbacks took 15 to 20 s (O3). A node's thread mostly waited for a core in 500 of its seconds, so we take this for known issue 660.
That run is also the other work that raised the load in the last part of the runs above.

### The runs of `cd3fcfb`

This section describes the code as it was then. The three long runs had 14 cores of a machine with 32, and shared one disk with other checks. The load average was about 90. All three failed. Six of the late reads came in storms, just after all nodes had been restarted, and took up to 7.3 s. Everything else fell into two short spells.

| Spell | What else ran | What failed |
|---|---|---|
| About 24 minutes in | The drills and a fourth cluster, at a load average of about 118 | Reads at the recorder's nodes took over 7 s (C14). `quorate-check --secure` had two cases of an ordinary call that was refused in a calm spell (G19). The one that it printed came from a node that said it had been paused or busy |
| About 29 minutes in | The reproduction of bug 320, which takes 20 GiB of memory, was ending | For 24 s after a node had been restarted and made to execute wrongly, its reads took up to 11.3 s, and ten commits and a `Rollback` had no answer within 15 s (C14, O3). A minute later `quorate-check` had two such cases, and the one that it printed was refused for `commit/quota` (G19) |

**The causes have since been traced to a lack of processor time, together with four bugs that are now fixed.** In the first spell the recorder's nodes were waiting for cores.
We first reported that the node of the second spell mostly was not, but that was weak evidence: the recorder reports only waits of over 70% of the time, and the four other nodes on the same cores passed that mark again and again.
The same symptoms appear with no fault at all once a node gets a fifth of a core or less. Bugs [965](../bugs/bug-965-connections-starve-on-a-worker-with-long-turns.md) and [966](../bugs/bug-966-a-commit-waits-for-a-round-at-each-beat.md) made such a node's answers later than they had to be.
Bugs [970](../bugs/bug-970-a-short-stall-makes-a-node-refuse-commits-for-seconds.md) and [971](../bugs/bug-971-a-busy-worker-takes-new-commits-for-old-ones.md) made it refuse commits that it could have served.
A starved node still answers late and still refuses commits, which are known issues [660](../bugs/bug-660-some-answers-come-late-on-a-busy-machine.md) and [972](../bugs/bug-972-a-starved-node-refuses-ordinary-commits.md).

**A second run of the recorder failed too,** at a median load average of 154. It had 549 reads of over 7 s (C14), and nine commits and four reads with no answer within 15 s (O3). It found no lost write and no wrong answer.

In its first run, the recorder met no false conflict, where it had met over 300 before the fix of bug 567. A run of `quorate-check --secure` for eight minutes, with two nodes in each region, made and revoked tokens 143 times among moves, rebuilds and 62 wiped disks.
It passed, after 114,646 requests with revoked tokens. Of 500,000 fresh seeds of the simulator, two failed, through bugs 950 and 951. The first has since been fixed, and so has the case of the second that showed. Neither lost a write or gave a wrong answer.

### The runs of `eea67d5` and `7751d7f`

This section describes the code as it was then. Bug 840 was the true cause of the peak of memory, and is fixed. The recorder had six cores of a machine with 32, whose load average was about 65.

**One late read (C14).** It was sent 0.1 s after all five nodes had been killed and started again, and got its right answer after 7.15 s. That is [known issue 660](../bugs/bug-660-some-answers-come-late-on-a-busy-machine.md).
The judge reports only reads of over 7 s, so others may have taken over 4.5 s. No `Rollback` was late, and no group stayed stopped.

**Memory beside open transactions (L4).** A drill overwrites 4 MB 300 times, keeps a transaction open on each state, and allows the node a peak of 1,000 MiB. The peak was 1,031 MiB, where `1d566e0` had 673, so the drill failed.
The likely cause is the [undo rows](../bugs/bug-506-the-only-execution-in-reach-is-wrong.md). To see whether memory grows without bound, which is what L4 forbids, we then ran 1,000 rounds. The peak was 930 MiB after 200 rounds and 953 MiB at the end.
So we count the rise as a cost of that fix. The other fifteen drills passed.

### The first run of `7fdce1d`

This section and the next describe the code as it was then. Bugs 611, 641 and most of 660 and 775 have been fixed since. Each run had four cores of a busy machine with 32, whose load average was about 100.

**Late answers (C14, O3).** The judge found 326 reads that took over 7 s, where C14 allows 4.5 s, and four calls of `Rollback` that took 15 to 20 s. It had found 47 such reads at `1496fd8`, so the fix of bug 640 did not end them.
[Known issue 611](../bugs/bug-611-a-read-that-waits-for-the-list-of-tokens-outlasts-its-limit.md) accounts for 6.5 s of a read, and the rest may be a lack of processor time:
in 471 seconds a node's thread mostly waited for a core, against 256 in the earlier run. **The causes were not confirmed,** and what remains is [known issue 660](../bugs/bug-660-some-answers-come-late-on-a-busy-machine.md), which has no test. [The second run](#the-second-run) says more.

**Undone writes (B16) did not recur.** At `1496fd8`, a separate trial undid acknowledged writes through [bug 640](../bugs/bug-640-a-long-queue-of-connections-looks-new.md).
At `7fdce1d`, ten trials with 300 or 900 connections at a starting or paused node undid none, and the reads of two more ended after about 4.5 s.
The fix lets a flood of connections have sound commits refused, which is [known issue 641](../bugs/bug-641-a-queue-that-is-never-empty-looks-old.md).

**False conflicts (C8).** 331 mutations were reported as conflicts although their entities had been missing throughout, which is [known issue 567](../bugs/bug-567-a-missing-entity-has-a-false-conflict.md).
The judge counts those without failing the run, so the column "Broken" in the list of runs leaves them out.

**What did not recur.** No node stayed out, as one had at `10093f9` through known issue 610.
The recorder's run ended by destroying two regions amid acknowledgements. Every group was then read at the other three, so the stop of bug 501 that a run of `40c7208` had met did not return. It had met only three groups in one run, so this is weak evidence.
The judge does not allow the refusal of known issue 505, but asks for snapshot reads only in the rounds without a majority, and none was refused there.

### The second run

The recorder ran `7fdce1d` again with the same flags, on eight cores that were busy for 65% of the time. A node's thread mostly waited for a core in only 6 seconds. Drills and tests shared those cores at a low priority.

**A group stayed stopped (B3, B11, G2, G17).** After one node had executed wrongly, all five refused one group for two minutes, although four copies were equal.
That is [known issue 775](../bugs/bug-775-a-copy-of-a-repaired-mistake-stops-its-group.md). The false conflicts of known issue 567 occurred 300 times.

**No read took over 7 s,** which is the judge's limit. C14 allows only 4.5 s, and 101 reads at nodes that were not paused took 5.0 to 6.04 s, which known issue 611 accounts for.
In the first run's record, the late reads fall into eight episodes, and nearly all went to a node that had just started. The longest took 8.8 s. The recorder was not starved, since it never went 0.15 s without beginning a read.
So the times of the start, of the new connections and of the wait for the list of tokens seem to add up, and a lack of processor time lengthens the first two.

**23 rollbacks took 16.3 to 17.0 s (O3),** all in the stopped group. The four of the first run took 15.2 to 15.9 s, in one storm. The judge allows 15 s, but [overload.md](../../docs/limits.md) gives a `Rollback` 17 s, so none of them hung.

### The drills

A third independent review wrote short, fixed scenarios for the sixteen promises that the recorder does not reach. Every node is a process of its own, and most drills end by reading back every acknowledged write.
They have little load and no random faults, so they are weaker evidence than a run of the recorder. A case is one assertion. The drills are not a part of this repository.

| Commit | Drills | Broken |
|---|---|---|
| `7fdce1d` | Fifteen, for all of the sixteen but L4 | O2 ([bugs 770](../bugs/bug-770-a-counter-hides-in-the-data-folder-behind-a-link.md) and [773](../bugs/bug-773-a-refused-start-rewrites-the-stores-files.md)), D2 and O3 ([bug 771](../bugs/bug-771-a-failing-disk-ends-the-node.md)), S8 ([bug 772](../bugs/bug-772-cert-writes-files-before-it-refuses.md)). Also O18, before the drill was corrected: it took the marker that preserves a kept store for a change. The drill for D9 could not finish, because bug 771 had ended its node |
| `7fdce1d` | Planted frames, in another way | D10. The drill was wrong: it erased a frame that was not the last, which is true damage. It was corrected |
| `7fdce1d` | Late writes, with and without ndb | Nothing in three trials whose leader's peers were killed first. Once they were paused instead, [known issue 774](../bugs/bug-774-a-late-write-leaves-a-cache-stale.md) showed in both |
| `7fdce1d` | [Loose ends](loose-ends-of-the-examination.md): slow syncs, a disk that fills during a refill, reboots during a rebuild, a salvage beside a dead node, and a burst of handshakes | The reboots met known issue 130. Of 900 reads at a starting node, the slowest took 6.0 s |
| Work in progress | The five that had failed | O2 (bug 773) |
| `1d566e0` | The fifteen again, L4, an overload, and expensive neighbours | O2 (bug 773) |
| `7751d7f` | The fifteen, and L4 | L4, by a peak of 1,031 MiB |
| `7751d7f`, `7fdce1d` | L4 with 1,000 rounds, and L4 as it is on the older commit | Nothing |
| `cd3fcfb` | The fifteen, and L4 | Nothing |
| `bc88346` | The fifteen, and L4 | Nothing |

### Refusals that count as costs

Each of these takes the place of a lost update or a wrong answer. The judge allows no others. The counts are from the recorder's run of `bc88346`.

| Promises | Cost | Times |
|---|---|---|
| C1, C19 | A read that would begin a transaction gets `INVALID_ARGUMENT`, and is told to begin it first. That applies to every such read of Go and Node, and to Python's queries. Python's lookup was never refused | 89,478 |
| C3, C14, G15 | A lookup of over 4 MiB in one group gets `INVALID_ARGUMENT`, unless its transaction was begun first | 470 |
| G7 | `Rollback` gets `UNKNOWN` for a transaction that has committed | 26,906 |
| G7 | `Rollback` gets `UNKNOWN` for a transaction that never commits. The judge requires success in calm rounds, and within 20 s beside one lost region | 1,372 |
| L1 | A refusal that leaves a write in doubt gets `DEADLINE_EXCEEDED` for a commit without an id, or `UNKNOWN` for `Rollback`, in place of `UNAVAILABLE` | 8 |
| C10 | A later batch of a query gets `ABORTED` once its snapshot is gone, if its earlier results have changed | 0 |
| B11, S2 | While a group's leader is away, its first current read has an empty entry chosen, even for a `read` token. That read fails if the regions in reach can answer but cannot write, as with two dark regions and a hung disk in a third ([bug 774](../bugs/bug-774-a-late-write-leaves-a-cache-stale.md#the-cost)) | Not counted |
| C8 | A `base_version` for a missing entity gets `INVALID_ARGUMENT` if the group has had 2,048 deletions since, and remembers none of that entity ([bug 567](../bugs/bug-567-a-missing-entity-has-a-false-conflict.md)) | Not counted |
| B11, D1 | After a reboot, a move or a new disk, each group that the node led needs a fence at its first current read, unless it has been written since. After a power cut in all regions that is every group, and a heavy load of reads can then fail for a while: 0.6%, 7% and 43% of them did in three trials on saturated cores ([bug 801](../bugs/bug-801-a-returning-disk-brings-back-a-missed-write.md#the-cost)) | Not counted |
| C14, L1 | A read is evaluated twice if it has the time, so a project's reads are held back and refused sooner. The documented rates fell from 30 to 20 MB of replies a second, and from 50,000 to 25,000 small entities scanned a second (bugs [990](../bugs/bug-990-a-bit-flips-while-a-read-is-evaluated-or-a-commit-encoded.md) and [1020](../bugs/bug-1020-a-long-read-runs-out-of-time-in-its-check.md)) | Not counted |
| O3 | A node restarts itself if a bit has flipped in a transaction that it has voted for, or is about to. It first answers the calls in progress, and refuses new ones ([bug 1015](../bugs/bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md)) | Not counted |

The stated limits on memory (L2) had risen to 5.9 GiB. They add up to 5.5 GiB again ([bug 993](../bugs/bug-993-the-views-of-confirmed-states-raise-the-sum-of-the-limits.md)), so that is no longer a cost.

### All runs since `ebd6ebc`

These are the runs of the recorder, in which each round draws its faults afresh. "Late" is the five rounds of late writes, and "bits" are rounds that flip bits on disks.
The runs of `ebd6ebc` show that the recorder finds the bugs.

| Commit | Rounds | Calls | Faults | Broken |
|---|---|---|---|---|
| `ebd6ebc` | The original rounds | 305,710 | 63 | B2, B7, B9, G1, C14 |
| `ebd6ebc` | Calm | 21,805 | 1 | B2, B4, B6, B9, B10, G1, G3, G16, C18, C19 |
| `ebd6ebc` | Calm, late, bits in blobs and tables | 330,447 | 20 | Those ten, and B7, B11, B16, C1, C14 |
| `ebd6ebc` | Bits in small tables | | | It was ended while it waited for lost groups, and has no verdict |
| `ebd6ebc` | Bits in small tables | 23,887 | 9 | D4 (bug 171), and 18 others |
| `ebd6ebc` | Bits in three regions that are then cut off | 195,285 | 6 | The ten of the calm run, and B7. D4 held, for a reason that is not known |
| `ebd6ebc` | The same, with a lighter load | 24,264 | 6 | D4 (bug 173), and 8 others |
| `a2a93f2` | Calm, late, a storm | 279,725 | 18 | 14 promises, through bugs of transactions and reads that were not yet fixed. B16 held |
| `2efefee` | Three rounds of bits | 36,668 | 14 | B2, B9, G1, C18, likewise. D4 held |
| `b19921e` | Calm, two of the late rounds, a storm | 99,432 | 10 | B7 (bugs 13 and 122, which were not yet fixed) |
| Work in progress | Bits in small tables | | | Nothing, by its author's report |
| Work in progress | Bits in small and in other tables | 37,850 | 14 | D1, D2. The recorder was wrong: it had stopped allowing for a bit that it had flipped. It was corrected |
| Work in progress | Bits in tables, twice | 32,995 | 12 | Nothing |
| Before `ab327c7` | Calm, late, a storm | 189,246 | 22 | Nothing |
| `ab327c7` | Calm, three of the late rounds, a storm, with two nodes in each region | 136,580 | 18 | Nothing |
| `05ddc0e` | **All** | 876,924 | 101 | C14, O3. Also L1, before the judge was corrected |
| `05ddc0e` | **All,** with two nodes in each region | 909,503 | 110 | C14. Also G15 and L1, before the judge was corrected |
| `05ddc0e` | Bits in three regions that are then cut off, and late writes behind a disk | 135,497 | 10 | C14, by one read |
| `3d6adda` | **All** | 627,353 | 104 | Nothing |
| `3d6adda` | **All,** with two nodes in each region | 733,411 | 115 | Nothing |

A second independent review then extended the original recorder afresh, with the same list of allowed refusals. It added late writes at a node that is starting, wrong executions at one replica, flipped bits in memory,
`restore-store`, greedy clients, slow disks, and a salvage at the end of most runs. In a *secure* run the cluster uses TLS, and tokens are made and revoked throughout. A *wrong* round flips bits in
the copies that one node makes while it executes entries. Rounds were added between the runs, so **All** means all that there were by then, from 27 to 33 kinds. The judge finds all of 53 planted faults.

| Commit | Rounds | Calls | Faults | Broken |
|---|---|---|---|---|
| `ea5301d` | The original rounds, and late | 409,711 | 83 | B16, by 21 commits that had waited for a paused node to start ([bug 520](../bugs/bug-520-a-commit-waits-for-its-node-to-start.md)) |
| `ea5301d` | Calm, wrong, bits, greedy clients and a storm, secure | 225,488 | 49 | 19 promises through bug 450. G7 ([bug 581](../bugs/bug-581-a-new-token-is-called-unknown.md)). Also D1, D2 and S5, before the judge was corrected |
| `ea5301d` | Calm, and bits in tables | 31,245 | 14 | Nothing |
| `ea5301d` | **All,** secure, with two nodes in each region | 632,748 | 148 | 21 promises through bug 450. G7 (bug 581). C14, by 16 reads, of which 13 had reached a node as it started (bug 490) |
| `ea5301d` | **All** | 754,458 | 141 | 23 promises through bug 450. B16 (bug 520). C14 and O3, by 200 reads and 17 commits in one storm, probably because compilers shared the cores |
| `ab402cc` | Wrong, also at a slow or killed node and beside dark regions | 181,092 | 23 | Nothing |
| `ab402cc` | Wrong, also at a node that is cut off, replays its log or catches up, and in storms | 212,446 | 44 | B6, G6, C7, C9 and C11, by 164 snapshot reads at the node that was cut off (bug 500) |
| `f5295ab` | **All** were planned, secure, with two nodes in each region. It ended after the sixth | 155,383 | 35 | G14. Most nodes could not confirm their lists of tokens for 100 s, while syncs were slow and tokens kept changing (bug 582) |
| `f5295ab` | Slow disks, secure, with two nodes in each region | 59,769 | 3 | B11, G13 (bug 582) |
| `40c7208` | **All,** with two nodes in each region | 733,843 | 187 | B11 and G13: once two regions were destroyed, three groups gave no answers until those had been replaced (bug 501). B16 (bug 520). C14, by 17 reads, of which 15 had reached a node as it started (bug 490). The five of bug 500 |
| `a9d087b` | 21 of the 33 kinds, secure. They include the late writes at a starting node | 389,468 | 79 | The five of bug 500, by 32 snapshot reads |
| `f6987a8` | Slow disks, secure, with two nodes in each region, after the fix of bug 582 | 29,484 | 3 | Nothing |
| Not recorded | Runs of another review, at a load average of 250 to 385 | | | B11, G13, C14 and O3, by late answers. One `Rollback` had no answer for 15 s |
| `e152f0f` | Three runs, at a load average of about 400 | | | They were cut off, and have no verdict |
| `10093f9` | **All,** about three times over, secure | 2,994,396 | 472 | C14, by three reads at a node that had just started |
| `10093f9` | **All,** secure, with two nodes in each region, at 0.6 of the load | 817,518 | 188 | Nothing |
| `10093f9` | **All** | 908,210 | 168 | Nothing |
| `1496fd8` | **All,** about three times over, secure | 2,967,749 | 451 | C14, by 47 reads |
| `7fdce1d` | **All,** about three times over, secure | 2,941,232 | 442 | C14, by 326 reads. O3, by four rollbacks |
| `7fdce1d` | The same, on eight cores | 3,032,075 | 469 | B3, B11, G2 and G17, by one stopped group (bug 775). O3, by 23 rollbacks in that group |
| `85414cd` | **All,** secure | 1,014,846 | 163 | Nothing |
| `eea67d5` | **All,** about three times over, secure | 3,037,118 | 478 | C14, by one read |
| `7751d7f` | **All** | 860,582 | 163 | Nothing |
| `7751d7f` | **All,** about three times over, secure | 3,065,385 | 474 | Nothing |
| `e18725a` | **All,** secure, on cores that other work shared | 969,982 | 166 | C14, by reads of up to 9.1 s while the nodes waited for cores |
| `cd3fcfb` | **All,** about three times over, secure | 3,011,512 | 420 | C14, by 166 reads. O3, by ten commits and a `Rollback` |
| `cd3fcfb` | The same, at a median load average of 154 | 2,872,504 | 392 | C14, by 549 reads. O3, by nine commits and four reads |
| `cd3fcfb`, and work in progress | Twelve short trials with one starved node, and trials of the round in which a node replays its log wrongly, mostly on starved cores | | | C14 or O3 in ten of the fifteen that were tabulated, by up to 2,759 late reads in one trial. [Bug 965](../bugs/bug-965-connections-starve-on-a-worker-with-long-turns.md) has the figures from before and after its fix |
| Work in progress | Sixteen rounds and a salvage, with the fixes of bugs 827 and 988 to 991 | 464,283 | 72 | Nothing |
| `bc88346` | **All,** between two and three times over, secure | 3,057,362 | 407 | [G17, C14, O3](#the-runs-of-bc88346) |
| `549f0ca` | **All,** secure, on cores that other work shared | 1,302,349 | 167 | [C14, O3](#the-runs-of-bc88346) |

In the runs of `05ddc0e`, 2,299 reads took over 7 s, probably for lack of processor time, and the one late read of its third run was bug 490. The judge did not yet know two of the costs above.

The judge was corrected twice after the second run of `ea5301d`. A node that was made to execute wrongly may truly report a damaged copy, and a node that is cut off has not lost a token that it has yet to hear of.
It was also made stricter, since it had missed a planted gap between two batches of one query.

The authors and reviewers of the fixes also ran `quorate-check`, mostly for under two minutes at a time. They reported that these four runs failed, and that the others passed.
None of the four lost a write or had a wrong answer.

| Run | Failure | Cause |
|---|---|---|
| Seed 814425554 with `--secure`, and seed 669111692, both before `2073ca9` | A node that a clone had displaced did not return (G14) | Probably [bug 253](../bugs/bug-253-a-displaced-node-waits-for-an-operator.md). The seeds were not run again |
| One of three runs at `c2c72f5` | A node that returned after its clone was taken for a fork (G14) | [Bug 462](../bugs/bug-462-a-node-that-returns-after-its-clone-is-taken-for-a-fork.md) |
| Seed 362904852, before `362e81c` | The check reported a wrong result of a long read | The check was wrong, and `362e81c` corrected it. The seed was not run again |

Independent reviews then ran `quorate-check --rate 1000` on four to six cores, for 30 minutes unless the table says otherwise. **Six of these fifteen runs failed.** None reported a lost write or a wrong answer.

| Commit | Seed and flags | Operations | Faults | Result |
|---|---|---|---|---|
| `e152f0f` | 835595974 | | | **Failed** in round 1: commits were refused for a quota or for overload in a calm spell. Other work ran on its cores, at a load average of about 400. The logs are lost, so the cause is not confirmed |
| `e152f0f` | 298510467, `--secure` | | | **Failed** in the same way, under the same load. The logs are lost |
| `10093f9` | 835595974 | 2,061,904 | 483 | Passed, in 38 rounds |
| `10093f9` | 298510467, `--secure` | 137,400 | 41 | **Failed** after 194 s, because the check could not inject a fault. Its first three rounds had passed |
| `10093f9` | 756547742, `--secure`, planned for 8 minutes | 155,308 | 117 | **Failed** in round 5: a node with an old disk was taken for a fork (G14), which is [known issue 610](../bugs/bug-610-a-node-on-a-disk-from-before-all-moved-is-taken-for-a-fork.md) |
| `1496fd8` | 120080556 | 1,991,079 | 491 | Passed, in 37 rounds |
| `1496fd8` | 298510467, `--secure` | 1,983,361 | 425 | Passed, in 33 rounds |
| `7fdce1d` | 1045981135 | 2,085,242 | 503 | Passed, in 37 rounds |
| `7fdce1d` | 964033274, `--secure` | 1,975,793 | 424 | Passed, in 33 rounds |
| `eea67d5` | 78472508 | 1,964,209 | 500 | Passed |
| `eea67d5` | 838939768, `--secure` | 1,951,072 | 418 | Passed |
| `cd3fcfb` | 425243924 | 1,901,412 | 364 | **Failed** in its last round, on [refusals in a calm spell](#the-runs-of-cd3fcfb) |
| `cd3fcfb` | 13176828, `--secure` | 1,393,823 | 326 | **Failed** in round 25, in the same way |
| `bc88346` | 162956625 | 2,038,491 | 447 | Passed, in 37 rounds |
| `bc88346` | 124699686, `--secure` | 1,928,812 | 383 | Passed, in 31 rounds |

In the failure of seed 298510467 at `10093f9`, the check paused nodes in two regions and replaced one of them. A node of a third region had been retired earlier. `cluster replace` took the order, but then said that the other paused node had not heard of it,
and asked for the order to be given again. That is a stated cost of the fixes for bugs 250 and 560, and the check took it for fatal. The refusal was more cautious than it had to be: the paused node had joined after the earlier retirement,
but the node that took the order had just restarted, and keeps only in memory what its peers have heard.
The check [has been corrected](tests-that-were-loosened.md). The same seed did not draw that pair of faults at `1496fd8`, so its pass does not test the correction.

After `cd3fcfb`, the authors and reviewers of the fixes made at least 87 short runs of `quorate-check`, of that commit and of work in progress, mostly on cores that were starved. **At least 19 of them failed,** all on G19 (known issue 972).
In six of those, calls of `Rollback` also outlasted their deadlines (known issue 660), and some hostile clients could not finish a trial. None reported a lost write or a wrong answer.
