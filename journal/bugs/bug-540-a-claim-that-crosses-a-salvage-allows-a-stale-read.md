# Bug 540: a claim that crosses a salvage allows a stale read

**How it showed.** An independent review suspected it from the code, and a script then gave the stale read. It takes a salvage with two surviving replicas, and a write before the second has heard that the salvage has ended.

**What caused it.** The survivor that heard first got an older claim of the other, took that for a disk from before the salvage, and sent it no votes until its next claim.
The other noticed nothing, and so counted a stream with a gap towards its barriers and its lease.

**How it was fixed.** A replica that learns of a salvage pulls a summary from every peer again. The peer's claim with the news travels ahead of any vote that it leaves out, and the request for the summary travels behind the replica's own new claim. So the summary covers the gap.

**Which test shows it.** The script `recovery/a_claim_that_crosses_a_salvage_leaves_a_gap`.

**What the fix cost.** After a salvage, a survivor sends current reads to other regions for one more round trip.
