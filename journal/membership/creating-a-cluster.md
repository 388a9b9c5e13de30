# Only an operator creates a cluster

*Why only an operator creates a cluster, and why a wiped founder cannot vote.*

*2027-01-01.*

**The problem.** At creation, and only then, a seat with an empty disk votes. A node that has lost its disk looks
exactly like a new one, so something else must tell the two apart.

**What we had, and how it failed.** A founder started with `--create` asked the first founder of each other region whether
it had run before, and needed three "no"s. We argued that a second founding took three lost disks. The outside audit showed
that they need not be in one shard, and that a witness which started late had never been asked. A wiped founder voted, and
10 of 16 acknowledged writes were missed (fault 21). An empty node also made up a map from its own `founders`
(faults 19 and 23), and a freshness counter left in memory blocked a second creation (25). Our one test wiped one founder
of five, and the argument was in no model.

**Options.**
- *Demand all four witnesses.* It passes the audit's script, but any start of a node can still create a cluster.
- *A command that formats each founder's folder.* Provisioning runs it again on a fresh machine, which is fault 21 again.
- *A command that claims the founders and then commits.* Two commands can each claim some, so claims must be released, and
  that is a consensus protocol of its own.
- *Derive the cluster's identity from the founders' random numbers*, so that concurrent commands agree. One restart
  between two surveys then makes two clusters.
- *The command asks the first founder to do it.* Chosen. One process takes attempts in turn, so there are no claims. It collects a
  random ticket from every founder, and writes them all, with a random identity for the cluster, into the first map.

**The ticket has two halves.** Our first design kept it only in memory. Then a power cut during creation leaves founders
with empty seats, and three of those wait for ever. Kept only on disk, it lets an image from before creation vote twice. So a
founder whose process and disk both match votes at once, and one whose disk alone matches gets its seats as after a reboot.

**Evidence.** `sim/src/model/creation.rs` has the old witnesses, each half of the ticket alone, no ticket, and late maps
as planted bugs, and catches all five. For the witnesses it finds the audit's own history: two wiped, and one never asked.
`tests/cluster/creation.rs` runs each fault with real processes.

**The price.** Every founder must be up for creation. A wiped founder cannot pass requests on until it has reached one member.
If every founder is empty and no member can be reached, the command makes a new cluster; only its identity keeps it from the old one.
