# An independent reader

*A reader who had never seen the code followed the manual, and carried out most of its recovery procedures. No data was lost and no answer was wrong. One procedure could not be finished as written, and one did not do what its page says.*

## The problem

The pages had just been rewritten by people who knew the program, and several procedures had never been carried out from the page alone. The reader had only the manual, `--help`, a build of `2269d8a6` and the release `b299f29f`.

## What was followed

The README's example, the tutorial, the deployment (five regions on loopback addresses, with TLS and tokens), a gateway, an encrypted backup to a folder, a change of its key, export and import all gave the output that their pages show. The one gap was that the rehearsal on one machine did not say what replaces systemd.

The reader did not try the `make` targets, the packages, systemd, S3, a full disk, a clone of a running node, or replicas that differ. A reboot was imitated by deleting the freshness counter, and a new machine by a new address. Most checks of the data compared an export of about 3,000 entities with an earlier one.

## The procedures, in the reader's words

| Procedure | When it applies, and what it says | Clear at the first reading? | Carried out |
|---|---|---|---|
| A crash or a reboot | One node went down. Do nothing. After a reboot it checks its disk with its peers before it votes | Yes | Yes |
| Vouching | A rebooted node finds too few peers. Bring regions back, or swear that its disk is the last one that it wrote, with a code from its log | Yes | Yes |
| An orderly shutdown | You must reboot while a region is dark. Send `SIGPWR` first, and two peers will do afterwards. In return the node depends on those peers | No. The paragraph on the price took three readings | **It worked in only one case of four** |
| The durable counter | Nodes must return from a power cut without peers. Keep the counter on a volume that is never restored | Yes | Yes, with two regions down. The first start logs a warning that the page did not mention |
| A full disk | Commits are refused. Delete data or add room, and they resume | Yes | No |
| A lost disk | Start the node with an empty folder, and wait | Yes | Yes |
| A lost machine or region | Add the machine again if it returns. Otherwise start a new node, and retire the old one in its favour | Yes, but not that a region's only node needs `--with` | Yes |
| A salvage | Three of a shard's disks are lost. Start every node, and accept the loss of what the other two lack | Yes | Yes, with `--keep-tokens` and `--code` |
| Bad blocks | The node repairs them from a peer. Act only if a group stays damaged | Yes | Yes |
| A lost group | Every copy is damaged. Save what can be read, empty the group, and restore it | It seemed so | **Not as written** |
| A damaged store | The node sets the store aside and refills. If three do so at once, stop them and run `restore-store` on each | Yes, but the table at the top led to a salvage | Yes, with one store and with three |
| Replicas that differ | A majority repairs the odd copy, and you look through what it saved. Without a majority, choose a region's copy | Yes | No |
| Moving a node | Stop it, mark its folder, copy it, delete the original, and correct the addresses | Yes, but not why the mark is needed | Yes, and `--cancel` too |
| A clone of a running node | It stands by until the original has gone, and then recovers as a lost disk | Yes | No |
| A copy of a whole cluster | Unmarked copies count as lost disks. Start them apart from the originals, and salvage | Yes | Yes |
| Images of volumes | On some volumes an image passes for the original, so keep the two sets of addresses apart | No. It is a warning, and names no occasion | No |
| Restoring one group | An application spoilt it. See the difference, choose what becomes of newer writes, and apply | Yes | Yes |
| Restoring a cluster | Make a new cluster from the backup. Then make tokens, start a new backup and repeat the erasures | Yes | Yes, as five regions and as a single node |
| Every admin token is lost | Put a new token's hash into one node's file, and restart it | Yes, but the command's own output says "every node" | Yes |
| A stolen key | Retire the node, trust a second authority, change all certificates, drop the first authority, and look for strange tokens and nodes | Yes, but it left out the backup's secrets, which lie beside the key | Yes. A client behind a gateway made 728 writes meanwhile, and none failed |
| Rolling back an upgrade | Before `cluster upgrade`, remove the new settings, and restart region by region with the old binary | Yes | Yes. After the upgrade, the old binary refused the folder and left it whole |

## Faults of the program

None of these was fixed, and none has a test. The pages now say what to do about each.

| Bug | What happens |
|---|---|
| 7080 | `quorate verify` names a lost group only by its id, and `quorate restore --group` takes only a key. If no region can read an entity, no command gives the key. The reader restored the backup into a single node, and ran `quorate log` on each of its roughly 320 root keys to find the id. That would not do for 60 million groups |
| 7081 | With 80 of 331 groups lost, `quorate verify` printed nothing for 76 s on a busy machine. It called the groups `behind`, and said to run it again once the status is good. `quorate status` said that they "wait for a copy from another region" |
| 7082 | With three damaged stores, `quorate status` and `/readyz` name the salvage, and not `restore-store`. The salvage's dry run does name it |
| 7083 | Stop two regions with `SIGTERM`. Send a third node `SIGPWR` and `SIGTERM`, delete its freshness counter, and start it. It waits for three peers, as if it had not announced its stop. If the two regions were killed with `SIGKILL` instead, it recovers in a second |
| 7084 | Kill two regions, and stop a third node with `SIGTERM` alone. After a reboot it waits too, although a stop with only two peers in reach is meant to be announced |

The last two happened in every run, also with `b299f29f`, and vouching ended the wait. [Both follow from one rule](../bugs/bug-7083-stopped-regions-do-not-count-as-dark.md), which the manual had stated too widely.

## Wrong guesses

- **That the default `stop_notice_s` of 0 on loopback explained 7083.** It also happens with 15. Tokens made no difference either, nor did waiting 40 s after the two regions had stopped.
- **That the same bad block on four nodes, and a ruined store on the fifth, would lose a group.** All 13 groups came back with the right contents, presumably from the logs. It took a further 1.2 MB of damage on all five nodes to lose any.
