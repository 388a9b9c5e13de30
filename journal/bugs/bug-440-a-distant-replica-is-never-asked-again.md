# Bug 440: a distant replica is never asked again

**How it showed.** In a script for [bug 325](bug-325-a-repair-costs-a-vote.md), a replica had declined a vote that the group needed, and the leader did not ask it again.
The slot waited for a change of leader, and those come ever more seldom.

**What caused it.** A leader asks again those peers that it has heard for a second since its last request, and then starts that time anew for all. The nearest peer
reaches the second first, even if it has voted, so a farther one seldom did.

**How it was fixed.** When one peer is due, so is every peer that has been heard for half that time.

**Which test shows it.** The script `health/a_distant_replica_is_asked_again_too`.

**What the fix cost.** A slot that has no majority after a second is sent again to more peers.
