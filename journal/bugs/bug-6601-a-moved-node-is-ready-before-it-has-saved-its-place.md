# Bug 6601: a moved node is ready before it has saved its place

**How it showed.** In one run of the whole suite, a node of a salvaged copy never became ready again beside the original cluster. It said that another process had its name. Its kept folder did the same at every start, and dialled the original's address.

**The cause.** A folder watches the address at which it last served until it has recovered, and then saves its new place. It looked for that every 200 ms. The test killed the node about 200 ms after its recovery, so it still took itself for a copy. The code is older than version 14, and the refusal is safe.

**The fix.** A node saves its place before it says that it is ready. It waits at most a second for that, so a disk that hangs does not hang the question.

**The test** is `a_moved_node_has_saved_its_place_once_it_is_ready`. A first one repeated the salvage and the kill, and passed 40 times of 40 without the fix, since the salvage's command usually outlasts those 200 ms.

**What is left.** A node that nobody asks for its readiness still has those 200 ms.
