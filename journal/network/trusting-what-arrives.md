# Frames, host names, certificates and names on a terminal

*Checksums on frames, host names, authorities, and names on a terminal.*

2027-01-01

The outside audit found six small places where we trusted what arrived. Our tests had used only whole frames, our own
host names, one authority, printable keys, and at most hundreds of hostile connections.

| Fault | Cause | Choice | Rejected |
|---|---|---|---|
| 33: a flipped bit on a link was stored | no checksum without TLS | 32 bits of XXH3 over the body, and 32 over the header. In a profile of `bench mail --writes 400` with its preload, all of XXH3, the store's uses included, took under 0.6% | one checksum for both: a damaged length leaves the reader waiting for bytes that never come |
| 7: strangers denied large calls | each connection's reserve also counted towards the shared total | only bytes beyond the reserve count, and health checks get 16 KiB | a smaller reserve for strangers alone, which leaves the same attack open to any token |
| 35: a rebound name passed the guard | a name that did not parse was skipped, and `--insecure` skipped all | one rule for every node without tokens, and `client_hosts` | refusing Datastore calls that have neither `Host` nor `Origin`: no browser sends those, and three of our own raw clients do |
| 42, 43: `quorate cert` made or overwrote an authority | it made one whenever `ca.pem` was missing | only `--new-authority` makes one, never over a file; the command and the node both verify a new certificate | refusing a changed `ca` file too, which would forbid changing authorities |
| 38: key names reached the terminal raw | each command formatted names by itself | all output passes one function that escapes control characters, and names that hold any are quoted | quoting keys only, which leaves properties, tokens and error messages |
