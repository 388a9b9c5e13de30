# Bug 11202: libcurl repeats a commit on a shared connection

**It is open,** and `8ca22a63` has it too. It has no test of its own. It is what remains of bug 10900, and a case of bug 135.

**Found by** an independent test of the fix of bug 10900.

**What happens.** `curl --parallel` sends three inserts on one connection of HTTP/2 to a cluster's node, and that is reset. The first is stored twice, and `curl` reports success.

**The cause.** The requests share the connection before the node can announce its end. The one that was repeated was the first, so refusing later ones would not help.

**Left to try.** Reset such a caller's streams with `HTTP_1_1_REQUIRED` before they do anything, so that libcurl falls back to HTTP/1.1.
