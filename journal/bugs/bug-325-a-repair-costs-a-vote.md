# Bug 325: a repair costs a vote

**How it showed.** With two regions dark, a group took about a thousand commits while one of the other three repaired its copy, and then none for 46 s.

**What caused it.** A repair holds new entries back, so that the state which it fetches is not older than its head. After 1,024 slots the replica declined to vote, and its repair still waited for
the budget of catching up.

**How it was fixed.** A repair that has begun to cost votes ignores the budget. That alone would still stop a large group for as long as its transfer takes. So once a leader has kept asking for the same vote for some
seconds, the replica puts its repair off, passes over the entries that it holds, which puts them on its disk, and votes again. The repair begins anew when the group is calm, or
another replica is back or sound. Our first version gave way only if exactly three replicas were in reach, which missed three repairs at once, and a fourth replica that is only slow.
A repair whose sources are all too far behind gives way too, or its copy would never reach the head, and an operator could not choose it.

**Which test shows it.** The scripts `damage/a_repair_gives_way_to_a_group_that_needs_its_vote`, `damage/one_of_three_repairs_gives_way` and
`damage/a_repair_in_vain_does_not_hold_entries_back_for_ever`.

**What the fix cost.** A large, busy group waits for five to twelve seconds, and keeps a damaged copy for as long as it stays busy and has no replica to spare. Repairs of busy groups can
exceed the budget.
