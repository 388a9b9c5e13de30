# A stand-in keeps nothing

*A write counts for its client's region, whichever region serves it.*

2027-01-08. With eu-east 500 ms slower, 3% of eu-west's home transactions took two round trips, although those users had never left home. In us-central, 1% took 110 ms and not 43.
A recorded history showed that nearly all were the first write to their group since the preload, and took just as long as if the nearest other region led it.

A preload is an import at full speed. What the home refuses or is slow to answer, its gateway or its router sends to the nearest region. That region took itself for the write's origin, and so
became the new group's leader and only lease region. The user's first requests then paid for it, and so did the p99 of all reads.

A gateway's call and a commit now carry the client's region. The stand-in makes that the lease region, and the usual rule then invites it to lead. It is a hint, on which no answer rests.

We first blamed the router's overflow alone, and took the region from the peer's connection. Then we counted: gateways had resent thousands of parts, and routers a few hundred.
A gentler preload would have hidden the fault from the benchmark, and left it to users' imports.

## Measured

Three simultaneous pairs on four busy cores, of `quorate bench mail --users 48000 --writes 20 --reads 2000 --warm-up 0`. The setting `max_requests = 256` made the homes refuse part of the preload.

| | Before | After |
|---|---|---|
| Barriers for the first 10,000 reads. Second devices need about 260 | 613, 795, 806 | 232, 401, 233 |
| Invitations, each of which costs a campaign | 227, 50, 262 | 2,414, 2,671, 1,775 |

The p99 beside a fault has not been measured again on a quiet machine. A stand-in that forwards a write to an existing leader still counts as its origin.
