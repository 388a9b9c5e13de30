# Bug 2554: a choice outvotes a witness by way of a copy

**Open.**

**How it showed.** Two new scripts changed which seed shakes which script. Seed 541 then broke `a_replica_that_has_missed_the_second_of_two_orders_keeps_its_copy_aside`: "b was right, and is outvoted".

**The cause,** as read from the trace. An operator has chosen a wrong copy, which three replicas hold. Replica a has installed the right one, so it is no witness, and is outvoted. Replica b has executed the log itself, and has missed the order.
A choice must not outvote it, but `Accounts::refute` passes a's verdict on to every equal copy. So the operator's last choice wins, where the group should have stayed stopped at b.

**The test** is `known_issue_2554_a_choice_outvotes_no_witness_by_way_of_another_copy`.
