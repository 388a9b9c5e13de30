# Bug 2554: a choice outvotes a witness by way of a copy

**How it showed.** Two new scripts changed which seed shakes which script. Seed 541 then broke `a_replica_that_has_missed_the_second_of_two_orders_keeps_its_copy_aside`: "b was right, and is outvoted".

**The cause,** as read from the trace. An operator has chosen a wrong copy, which three replicas hold. Replica a has installed the right one, so it is no witness, and is outvoted. Replica b has executed the log itself, and has missed the order.
A choice must not outvote it, but `Accounts::refute` passes a's verdict on to every equal copy. So the operator's last choice wins, where the group should have stayed stopped at b.

**The fix.** A witness shares no verdict while a copy that differs may rest on a choice. That alone did not mend the seed, presumably since b ruled as soon as a had answered. So a replica that is stopped anyway now waits for the end of the round.
A wrong witness may therefore stay stopped until the order reaches it, as it would without the other copy.

A verdict does not say what it rests on, and is a stored type. So a witness still shared it if it heard no holder of the chosen copy, which a script then reproduced.
A chosen copy outvotes others only once a majority has it. So a witness now shares a verdict only after it has heard a majority, which includes such a holder.

**The tests** are `a_choice_outvotes_no_witness_by_way_of_another_copy`, with all three known seeds, and the script `a_witness_that_hears_only_an_outvoted_copy_keeps_its_own`.

**The cost.** A wrong witness without a majority is repaired only once it has one again.
