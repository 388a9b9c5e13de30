# Bug 1061: a node that restarts itself breaks off its commits

**How it showed.** In an independent review of [bug 1015](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md), commits took effect although their connection broke when the node restarted itself.
Go, Java and ndb send such a commit again, and it then applies twice ([known issue 135](bug-135-one-put-delivers-a-message-twice.md)). A full disk could always cause that, and since bug 1015 one flipped bit could too.

**The cause.** The node passed commits on to other regions until the very moment at which it replaced its process.

**The fix.** It first refuses new calls, answers those in progress and ends its connections, as it does when it is told to stop.

**The test** is `a_node_answers_its_commits_before_it_restarts_itself`.

**The cost.** Such a restart usually comes some tenths of a second later, and at most 7.6 s.
