# Bug 630: a stop goes unheard while a load hangs

**This bug is open.** It is what the fix of [bug 621](bug-621-an-abstention-hides-a-stop.md) leaves, and is one way into [known issue 506](bug-506-the-only-execution-in-reach-is-wrong.md). An independent review reproduced it in the simulator.

**How it shows.** Three replicas have copied a fourth's wrong execution. Only that fourth has heard the right one, and it has stopped the group. It is then restarted, and its load of the group hangs.
The three take the last resort and serve the wrong state, although the fourth is in reach and knows of its stop. The same happens while it recovers from a power cut, and for one of the three that is cut off from it.

**The cause.** Only a replica's own testimony tells of its stop, and it has none without its copy. While its load hangs it only abstains (`Host::enter`).
Its peers forget its earlier testimony when the group leaves their memory, and do not pass it on to each other.

**What was tried.** A replica that had stopped the group did not abstain while its load hung. That only delayed the wrong answer, because the last resort does not wait for a node that has become unhealthy.
A fix needs a message that tells of a stop without a digest, or peers that store a stop which they have heard of. Neither has been built.

**The test** is `known_issue_630_a_peer_whose_load_hangs_does_not_hide_that_it_has_stopped_the_group`, in `crates/sim/tests/confirm.rs`.
