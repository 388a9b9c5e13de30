# Bug 814: a leader that waits out a lease takes it for a stall

Real nodes could not show it. It needs a request timeout below about twice the lease, which only the simulator sets.

**How it showed.** In seed 90052063 three regions were healthy and could write, but their current reads of one group failed for 30 seconds. The lease was 1 s, and the request timeout 1.5 s. No answer was wrong.

**The cause.** The leader could not reach a lease region, so each slot waited 1.1 s for it. A group counted as stalled after half a request timeout, so the leader took a new ballot during each wait.
No replica heard all the others, so a read needed an entry of the newest ballot ([bug 774](bug-774-a-late-write-leaves-a-cache-stale.md)). Each read asked for one after 0.5 s, timed out, and left the next read with a newer ballot.

**The fix.** While the next slot is chosen and waits only for a silent lease region, a stall takes the full two seconds. The shorter limit is there because a stall is no longer timed once its last client has left, but a chosen slot keeps it timed.

**The test** is the script `late/waiting_out_a_lease_is_no_stall`, in which four of five reads fail without the fix.

**The cost.** None. With the request timeout of real nodes, 4 s, both limits are the same.
