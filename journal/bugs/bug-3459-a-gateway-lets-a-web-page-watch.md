# Bug 3459: a gateway lets a web page watch

**Who found it.** An independent test of the gateway.

**How it showed.** A watch with the headers of a page at a rebound host name was served with the gateway's token. This is also bug 3753.

**The cause.** Watches have a path of their own, which passed `Backend::screen` by.

**The fix.** Every request that is not gRPC is screened before the paths part.

**The test** is `a_gateway_passes_on_what_it_does_not_know_but_nothing_of_web_pages_or_operators`.

**The cost.** None.
