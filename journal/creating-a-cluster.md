# `--create` must not let a wiped node vote

**The problem.** At creation, and only then, a seat with an empty disk votes. If a flag alone said so, then a
flag left in a service file would let a node that has lost its disk vote as if it had never promised anything.
All of this entry is reasoning, but for the test at its end.

**Options.**
- *Refuse the flag unless the folder is empty.* A wiped folder is empty.
- *Also refuse it if the freshness counter exists.* We do, but a new disk usually comes with a reboot.
- *A separate command that writes the first folder.* Provisioning scripts run again on a fresh machine.
- *Let others remember.* Chosen. The first founder of each region says yes once to each founder of the other
  regions, durably, and a founder needs three of its four. A second founding would need two wiped witnesses
  besides itself, which is three lost disks. A node that is refused recovers like any other.

**The price.** Four regions must be up to create a cluster. A founder that crashes between asking and writing
its seats is refused the second time, and recovers instead; if three do, the cluster must be created again under
a new id. It holds no data yet. In return the flag is harmless ever after, so it is ignored and not an error.

`membership::create_does_not_let_a_wiped_and_rebooted_node_vote` darkens two regions, wipes a third, deletes
its counter, starts it with the flag, and demands that no write succeeds until the others are back.
