# Bug 325: a repair costs a vote

**How it showed.** With two regions dark, a group took about a thousand commits while one of the other three repaired its copy, and then none for 46 s.

**What caused it.** A repair holds new entries back, so that the state which it fetches is not older than its head. After 1,024 slots the replica declined to vote, and its repair still waited for
the budget of catching up.

**How it was fixed.** A repair that has begun to cost votes ignores the budget. That alone would still stop a large group for as long as its transfer takes. So once the group has needed the vote for
six seconds, the replica passes over the entries that it holds, which puts them on its disk, and votes again until a fourth replica is back.

**Which test shows it.** The script `damage/a_repair_gives_way_to_a_group_that_needs_its_vote`.

**What the fix cost.** A large, busy group waits about six seconds once, and keeps its damaged copy for as long as it stays busy and two regions stay dark. Repairs of busy groups can exceed the budget.
If three replicas repair one busy group at once while all five are in reach, it still waits until the first of them has finished.
