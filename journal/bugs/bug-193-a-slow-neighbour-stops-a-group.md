# Bug 193: a slow neighbour stops a group

**How it showed.** A replica was copying a large group when its source became slow. It soon had no room to vote, and with one more region dark the group could not be written for minutes.

**What caused it.** A transfer stayed with its source for as long as any pong arrived. And a slow region counted as a replica to spare, so the copy was not treated as urgent.

**How it was fixed.** A replica's vote counts as needed when only two of its peers are healthy. A transfer leaves a source that has been unhealthy for ten seconds while another was healthy. If the vote is needed it waits only three,
and pages that come over a second apart count against the source too. Each new source gets twice as long. A group that needs many replies of entries stays with the healthy peer that sent the last.

**Which test shows it.** The script `catch_up/a_transfer_leaves_a_source_that_has_become_slow`.

**What the fix cost.** The new source begins with the first page. A group that needs this replica's vote still waits for the copy, at the speed of a healthy link, once the replica holds 16 MiB of its newer entries ([bug 483](bug-483-a-group-waits-for-a-long-copy.md)).
