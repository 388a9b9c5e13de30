# Bug 570: three retired nodes' files deceive a wiped node

**How it showed.** The folders of three nodes of different regions were copied at one moment, and the nodes were then retired in turn. Later another node lost its disk, and reached only those copies,
which had a list of tokens of their holder's own. It recovered from them, and the holder's token made an admin token there. That node is a true member, so its peers believe its list when it reaches them.

**The cause.** A node learns of retirements from the map, and an empty disk has none. The three certificates are still valid, and three nodes in good standing confirm a list.

**Why a part is open.** The wiped node sees exactly what it would have seen before the retirements, beside one dark region, and there it must recover. Its configuration and the certificates are the same in both cases.
Asking for all four other regions would end recovery beside a dark region, and the files of four retired nodes would still deceive it. Only something outside the node's disk can tell it, and
[a new authority](../../docs/security.md#if-a-key-was-stolen) does.

Three more places for that knowledge were worked through, and none was built.

| Place | Why it fails |
|---|---|
| Consent for joining, as for [bug 3060](bug-3060-a-nodes-certificate-joins-without-consent.md) | The members that answer give it, and here those are the thief's. Consent at the wiped node itself would end recovery without an operator |
| Beside the freshness counter | By default that does not outlast a reboot. And a salvage may give a retirement up, so the record must yield to a later epoch, which the thief can begin with the same command |
| The configuration or the certificates | The operator would have to change every node's files after each retirement. That is what a new authority is, and it also stops clients from trusting the key |

**What is fixed: the token does not spread.** A node stores the peers that confirmed its list when it had no other ground to trust it, its *sponsors*, and names them whenever it speaks of tokens.
A peer whose map shows them all retired takes nothing from that list, and its answer confirms nothing. Once the node's own map agrees, it discards the list and learns the true one. The peers do the judging because the thief is an admin at that node, and can keep its map ahead.

Waiting until the peers have recorded the node's new incarnation was proposed instead. That only delays the token, since the node recovers from them and still has its list.
Distrusting a list as soon as *any* sponsor is retired would make all honest nodes forget their revocations together. So would keeping only the first majority as sponsors, after two quick retirements. A node therefore keeps one in every region that has answered.

The rule does not help if a true member that has also missed the retirements becomes a sponsor. Maps have no such check: peers refuse only one that undoes a retirement or changes a member.

**The test** is `known_issue_570_three_retired_nodes_files_plant_no_token_through_a_wiped_node`. It demands that the token is refused once the node is back among its peers. Only its last assertion, about the time before, is expected to fail.
