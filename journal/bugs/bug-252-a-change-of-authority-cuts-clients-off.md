# Bug 252: a change of authority cuts clients off

**How it showed.** Half-way through a change, a client that trusted both authorities could reach only the nodes of one.

**The cause.** All of a cluster's authorities have one name, and certificates did not say which key had signed them, so OpenSSL tried only the first. The command line read only the first certificate of `--ca`.

**The fix.** Certificates carry their authority's key identifier, and the command line reads the whole file.

**The test.** `a_certificate_is_good_from_1970_names_its_authoritys_key_and_tells_its_expiry` and `a_change_of_authority_serves_clients_throughout_and_names_the_node_that_was_away`.

**The cost.** None. Certificates that were made earlier lack the identifier, and should be renewed before a change.
