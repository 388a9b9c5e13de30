# Bug 9209: a token learns when another project's user had a transaction

**Found by** an independent test of the clients.

**How it showed.** A client put another project's group in a forged note. Whether its lookup was refused gave one bit of that group's last shared commit.

**The cause.** A node read every group that a note named.

**The fix.** A replica answers for a group of another project as if that had never been written. The port also refuses a lookup that has its own fields. A signature would have needed a secret that all nodes share and no token can learn, and a new form of the note.

**The test** is `a_note_tells_nothing_of_another_projects_group`.

**The cost.** Each such check reads one entity of the group.

**What is left.** A group that has no entities left has no known owner, so the time of its last shared commit can still be found.
