# Bug 1406: the client port fails HTTP proxies and gRPC's health checks

**How it showed.** With Envoy and grpcio, in four ways. A proxy that offered both protocols got HTTP/1.1, on which gRPC is not served. On HTTP/2, anything but gRPC was reset.
`Health/Watch` was refused for its token, which a client takes for a node that is down. And 100 bad tokens closed a connection, with other clients' calls on it.

**The fix.** HTTP/2 is preferred, and carries every route. A connection with too many bad tokens is retired with `GOAWAY`, as one with too many streams already was.

Routes had relied on HTTP/1.1 for three limits, which they now have of their own. A large head is charged while its request waits, and so are a body that arrives meanwhile and an unread reply.
At most six requests of one connection are with the control thread, which has no admission control.

**Not built: a real `Watch`.** It gets `UNIMPLEMENTED`, without a token, and clients then take the node for healthy (gRFC A17). A stream that never ends would be the port's only call that neither finishes nor stalls, and an exception to each rule about those.

**The test** is `one_connection_of_http2_serves_all_of_a_proxys_clients`.
