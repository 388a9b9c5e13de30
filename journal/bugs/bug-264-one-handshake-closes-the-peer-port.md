# Bug 264: one handshake from a stranger closes the peer port

**How it showed.** A caller with no certificate of the cluster showed a chain of some forty certificates that named each other. The node accepted no peer for about a minute.

**The cause.** The TLS library searches whatever chain it is shown for a path to an authority. All handshakes share one thread, and a time-out cannot interrupt that search.

**The fix.** `transport/short_chains.rs` refuses a chain with more than two intermediates before the search. It applies to callers, to the nodes that this one dials, and to the node's own files. The client port asks for no certificate.

**The test.** `a_long_chain_is_refused_by_callee_and_caller_before_it_is_searched`.

**The cost.** An organization's own authority can be at most two intermediates deep.
