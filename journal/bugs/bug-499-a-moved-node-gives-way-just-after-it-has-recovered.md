# Bug 499: a moved node gives way just after it has recovered

**How it showed.** `an_old_machine_does_not_return_while_its_successor_may_have_the_last_copy` failed once on a loaded machine. A node had been moved, and was ready.
Its old machine was started at once, and both processes stood by as copies.

**The cause.** A moved node probes its old address once a second until it has recovered, but looked at its replicas only every 200 ms. A probe that was answered
between the recovery and the next look stopped a node that was already serving. The peers meanwhile refused the old machine.

**The fix.** The node looks at its replicas again when a probe is answered, and gives way only if it has still not recovered.

**The test.** `a_moved_node_gives_way_only_if_it_has_not_recovered_since_its_last_look` forces that moment.

**The cost.** None.
