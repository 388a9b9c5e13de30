# Bug 11202: libcurl repeats a commit on a shared connection

**Found by** an independent test of the fix of bug 10900. `8ca22a63` has it too.

**How it showed.** `curl --parallel` sent three inserts on one connection of HTTP/2 to a cluster's node, and that was reset. The first was stored twice, and `curl` reported success. A program that had changed its `User-Agent` needed no parallel requests for that.

**The cause.** The requests share the connection before the node can announce its end. The one that was repeated was the first, so refusing later ones would not help.

**The fix.** A node resets the stream of libcurl's commit with `HTTP_1_1_REQUIRED` before it does anything. libcurl then sends the commit over HTTP/1.1, where each connection carries one request. Its other requests now keep their connection of HTTP/2. We tried ending that together with the reset, and version 7.88 then failed each commit in place of sending it again. A caller that is only named after libcurl is still sent away after each reply.

| How to know libcurl | Verdict |
|---|---|
| By its `User-Agent` | Programs change that. And a proxy passes it on, but answers such a reset with an error of its own |
| Not at all: prefer HTTP/1.1 in the handshake of TLS, since gRPC's clients offer only HTTP/2 | A proxy that offers both could no longer carry gRPC, and it does nothing without TLS |
| **By its first frame,** which has the settings 3, 4 and 2 in that order | Chosen. Versions 7.88 and 8.23 both send those, whatever the program asks for |

**The test** is `libcurl_commits_at_a_node_only_over_http_1_whatever_it_is_called`. It imitates that frame. The real library was run by the script that found the bug, in both versions, with its own name and with another.

**The cost.** Version 7.88.1 cannot use a connection of HTTP/2 without TLS twice, so it fails its second request there, as it does at `8ca22a63`. Such a commit takes two handshakes, unless its program asks for HTTP/1.1. A libcurl that opens with other settings, or that carries gRPC, is an unknown library as in bug 135.
