# Tokens spread by gossip, not through a log

*Revoking a token without a majority.*

*Partly replaced by [tokens-need-a-lease](tokens-need-a-lease.md).*

**The problem.** Tokens must be made and revoked without a restart, and the console must work without a majority.
A revocation is wanted most during an incident, which is when a majority may be missing.

| Option (reasoning only) | Against it |
|---|---|
| A file on each node, watched | the operator has to copy it to a thousand machines |
| Signed tokens | revoking needs a list on every node anyway, and a signing key to guard |
| The system group, cached on each node | no change without a majority; a cut-off node's cache is just as stale |
| **A set that only grows, in which "revoked" wins** | revoked tokens are kept for ever, hence a limit of 10,000 |

Such sets merge in any order, so they need no consensus. A change goes to every node at once, and the command
reports who did not confirm. Each second a node compares a digest with the nodes 1, 2, 3, 4, 8… places after it.
The test revokes a token in a dark region, kills and restarts that node, heals, and waits for all five to refuse it.

The price: a revocation that only one node has stored is lost with that node's disk. And a node that starts on an
empty disk honours the root token in its configuration until its first comparison, even if that was revoked.

**Deny by default.** One function decides for every path, before the body is read, and a path that it does not
name needs an admin token. The console uses HTTP Basic, so its page has no code for tokens and is itself behind one.
A browser then attaches the token to any request, so a request whose `Origin` is not the node's own is refused.
On loopback with no tokens, so is one whose `Host` is a public name, which stops DNS rebinding.

**Health stays open**, also without TLS, because load balancers' checks rarely have either. A client that forgets
TLS gets a sentence saying so, instead of a broken handshake.
