# The promises of version 13, and their verdicts

These are all the promises of version 12's manual and of the project's goals, judged at `73561866`. An independent recorder ran nine clusters of real processes under load and 874 faults, and judged 2.5 million calls.
[The journal](the-last-record.md) has the runs and each complaint. No acknowledged write was lost, and no current read was stale.

- **Broken** means that the records show a breach, or that a [known issue](../../docs/known-issues.md) is one, even if the manual excepts it. A bug without "Seen" did not show in the records: its evidence is [its own entry](../bugs/README.md).
- **Held** speaks only of the recorded cases. A small count is weak evidence.

| Id | Promise | Verdict | Recorded cases |
|---|---|---|---|
| B1 | Three of five regions have chosen an acknowledged write | Held | 9,676 |
| B2 | It survives the loss of any two regions | **Broken**: 262, 463, 514, 1760, 3086 | 191,765 |
| B3 | A group's replicas apply the same entries in one order | Held | 44,008 |
| B4 | Transactions are serializable | **Broken**: 3097, 4602 | 241,121. Seen: 2533 and 3650, before the upgrade |
| B5 | A current read anywhere sees every acknowledged write | **Broken**: 514, 1400 | 638,948 |
| B6 | A snapshot read never shows part of a transaction | **Broken**: 4600 | 457,312. Seen: 3053, before the upgrade |
| B7 | Without a majority, writes get a retryable error | **Broken**: 3121 | 19,352 |
| B8 | Of two conflicting transactions one fails, retryably | Held | 152,782 |
| B9 | The store works with one or two regions dark | **Broken**: 130, 261, 460, 483, 670, 892, 4194, 5132, 5313 | 121,771 |
| B10 | A group with 80 writers a second does not collapse | Held | 8 |
| B11 | A returning region does not stall reads | **Broken**: 660, 972, 3069 | 800 (hundreds of groups) |
| B12 | A cut-off region stops reading before it is stale | **Broken**: 1400 | 55,968 |
| B13 | Writes elsewhere do not keep waiting for it | Held | 2 |
| C1 | An acknowledged write is never lost | **Broken**: 262, 463, 514, 1760, 3086 | 227,391 |
| C2 | Replicas apply the same writes in one order | Held | 44,008 |
| C3 | Transactions are strictly serializable | **Broken**: 3097, 4602 | 52,360. Seen: 4602, and 3650 before the upgrade |
| C4 | Current reads are current, also from a cache or cursor | **Broken**: 514, 1400 | 501,385 |
| C5 | Current reads never go backwards | **Broken**: 1400 | 638,948 |
| C6 | A snapshot read shows a committed prefix of each group | Held | 400,539 |
| C7 | Snapshot reads at one node never go backwards | **Broken**: 4731 | 688,920 |
| C8 | Outages and conflicts give retryable errors | **Broken**: 3121, 4057, 5401 | 403,406 |
| C9 | What was told that it did nothing never applies | Held | 158,214 |
| C10 | A transaction's commit can be resent, and applies once | Held | 55,995 |
| C11 | `Rollback` is truthful, and succeeds if a majority can tell | **Broken**: 3072, 4004 | 219,855 |
| C12 | What is read is what was written, despite flipped bits | **Broken**: 502, 3058 | 852,509 |
| C13 | Any three healthy regions read and write | **Broken**: 130, 261, 460, 483, 670, 892, 3116, 4194, 5132, 5313 | 121,771 |
| C14 | Snapshot reads go on without a majority | **Broken**: 505, 987, 3122, 4604, 5231, 5311 | 2,568. Seen: 4604, 5231 |
| C15 | A read shows one state of each group | **Broken**: 3100 | 479,676 |
| C16 | A commit outside a transaction is atomic in each group | Held | 85,429 |
| C17 | Replicas that differ are noticed before any answer | **Broken**: 3102 | Not exercised. The project's tests are in `cluster/divergence.rs` |
| C18 | Versions rise, and are at most two minutes ahead | **Broken**: 923, 2222, 4603 | 948,999 |
| C19 | All this holds with three or seven regions | **Broken**: 130, 261 | 2 |
| GW1 | A gateway applies a commit at most once | Held | 74,163 |
| GW2 | Its crash breaks no promise | Held | 307 |
| GW3 | It can tell how its own transactions ended | Held | 25,855 |
| GW4 | It refuses a library's second copy of a commit | **Broken**: 135, 307, 3094 | 179 |
| GW5 | Under a supervisor, calls wait for its restart | Held | 8,062 |
| GW6 | It routes around sick nodes and dark regions | **Broken**: 2551, 2700 | 3 |
| GW7 | It refuses unsafe starts | Held | 2 |
| GW8 | It serves the API, and stops gracefully | Held | 50 |
| X1 | A transaction applies in all its groups or in none | **Broken**: 3050 | 55,699 |
| X2 | C3 and C9 to C11 hold across groups | **Broken**: 3072, 4602 | 51,586 |
| X3 | All that a transaction is shown was true at one instant | **Broken**: 4602 | 206,725. Seen: 2533 and 3650, before the upgrade |
| X4 | One with a `read_time` is not aborted by changes | Held | 81,891 |
| X5 | No lock outlives its node by over ten seconds | **Broken**: 3070 | 190 |
| X6 | Current reads show no part of a finished transaction | **Broken**: 4600 | 112,176 |
| X7 | A `read_time` or a restore shows all of it or none | **Broken** until the upgrade: 3052 | 201,199. Seen: 3052 |
| U1 | A message is delivered if and only if its commit applies | **Broken**: 3050 | 60,341 |
| U2 | It is delivered once, and in order | Held | 171,746 |
| U3 | Both hold in a restored cluster | Held | 102,383 |
| U4 | Delivery goes on when its node is lost | Held | 138 |
| U5 | A message writes one entity, and cannot be read | Held | 1,169 |
| P1 | Only those who ask get provisional reads | Held | 20,056 |
| P2 | Their commit succeeds only if they were true | Held | 6,981 |
| P3 | A node without a majority refuses them | Held | 178 |
| Q1 | Google's clients work unchanged, over each transport | **Broken**: 3108, 3109, 3110 | 1,241,913 (no official client) |
| Q2 | Values are kept exactly, and tenants apart | Held | 846,264 (integers and blobs) |
| Q3 | Mutations and their conditions act as in Datastore | Held | 47,536 |
| Q4 | Queries give Datastore's results, with any indexes | Held | 579,600 (simple queries) |
| Q5 | A query's batches are of one state | **Broken**: 4600 | 43 |
| Q6 | A lookup never splits a group | Held | 612,170 |
| Q7 | A cursor can be stored, and serves its own query | **Broken**: 3109 | 21,159 |
| Q8 | A query without an ancestor is current | Held | 184,470 |
| Q9 | Queries of metadata are exact | Held | 3,743 |
| Q10 | A `read_time` shows that state, if any region has it | **Broken**: 923, 3068, 4231 | 574,457. Seen: 2533, before the upgrade |
| Q11 | A reply's `read_time` gives it again, and is at most 20 s old | **Broken**: 5233, 5311, and the rest of 4941 | 950,578. Seen: 5233, old times near faults, and 3501 before the upgrade |
| Q12 | No id is allocated twice | **Broken**: 3057, 3101 | 116,275 |
| Q13 | Unsafe ways to begin a transaction are refused | **Broken**: 3097 | 488 |
| Q14 | Any node takes any call of a transaction | Held | 9,640 |
| Q15 | After a definite error nothing was written | Held | 27,463 |
| Q16 | No library repeats a commit that is in doubt | **Broken**: 135, 305, 307, 3094 | 50,704. Seen: 135 |
| Q17 | Only a true conflict aborts a transaction in one group | **Broken**: 4902 | 105 |
| Q18 | What is missing gets `UNIMPLEMENTED` | Held | 462 |
| W1 | A watch's first message is current | Held | 3,782 |
| W2 | Later ones lag by at most 30 s | **Broken**: 1400 | 17,544 |
| W3 | It reports only confirmed versions, which rise | Held | 510,565 |
| W4 | Heartbeats come every 4 s, and resuming misses nothing | **Broken** until the upgrade: 3504 | 113,184. Seen: 3504 |
| W5 | A watch disturbs no group, and ends when it must | Held | 199 |
| W6 | `__deleted__` has every deletion, or fails | **Broken**: 3055 | 14,692 |
| W7 | Queries by version keep an exact copy | Held | 27,567 |
| W8 | A version from the future gets `OUT_OF_RANGE` | **Broken**: 3055 | 6,273 |
| F1 | A failed write never applies after a later one | **Broken**: 1400, 3059, 4734 | 3,663 |
| F2 | Nor after a current read has missed it | **Broken**: 3092 | 161,269 |
| R1 | Nodes recover by themselves from crashes and power cuts | **Broken**: 130, 261, 3117 | 208 |
| R2 | And from old, empty or damaged disks | **Broken**: 462, 610, 815, 951 | 8 |
| R3 | A node survives a full disk | Held | 9 |
| R4 | Bad blocks are repaired, and a lost group stops no other | **Broken**: 3070, 3609, 3859, 5286, 5287, 5460 | 3 |
| R5 | Shards move under traffic | Held | 43 |
| R6 | An orderly shutdown needs one peer fewer | **Broken**: 460 | Not exercised |
| R7 | A durable counter needs no peer, and shows an old disk | **Broken**: 3086, 4194 | 132 |
| R8 | Copies of a folder do not serve | **Broken**: 262, 463, 514 | 453 |
| R9 | `vouch` refuses copies and old folders | **Broken**: 3087 | 1 |
| R10 | `replace` refuses a node that runs | Held | 2 |
| R11 | Three lost disks stop a shard, and a salvage keeps what is left | Held | 2 |
| R12 | `restore-store` saves what is readable | Held | 1 |
| R13 | `verify` compares all copies | Held | 9 |
| R14 | A node stays up, answers, and says what is wrong | Held | 161,732 |
| R15 | `cluster create` makes one cluster | Held | 9 |
| R16 | A node stops gracefully | Held | 29 |
| K1 | The backup has every moment | **Broken**: 2222, 3602, 3609, 5344 | 44,577 |
| K2 | `backup wait` and `verify` tell the truth | Held | 44,959 |
| K3 | A restored cluster is whole, and repeats no id | **Broken**: 3101 | 45,320 |
| K4 | A damaged file stops a restore | Held | 9 |
| K5 | Restoring one group is exact | **Broken**: 5285 | 446 |
| K6 | An export is complete and consistent | **Broken**: 4103, 4603 | 42,752 |
| K7 | An import makes a copy | **Broken**: 5285 | 471 |
| K8 | Listings and recursive deletes are complete, despite faults | **Broken**: 3611 | 51,060 |
| V1 | A release opens what earlier ones have stored | Held | 25 |
| V2 | An older release refuses a newer folder | Held | 2 |
| V3 | Gateways' clients see no error in a rolling restart | **Broken**: 3066 | 10,596. Seen: refusals on overloaded cores, in one run of two |
| V4 | `cluster upgrade` needs every node, and can be repeated | Held | 22 |
| N1 | Killing `serve` loses nothing | **Broken**: 3085 | 48 |
| N2 | It refuses a damaged store | Held | 2 |
| N3 | Only `--memory` answers `/reset` | Held | 10 |
| S1 | Listening beyond loopback needs TLS and tokens | Held | 2 (`serve` only) |
| S2 | A token does only what it allows | Held | 1,742 |
| S3 | A revoked token never works again | **Broken**: 570, 1400, 4970 | 6,329 |
| S4 | A node with an unconfirmed token list serves no data | **Broken**: 1400 | 1,057 |
| S5 | Only hashes are stored, and a token is known once it is shown | **Broken**: probably 1400 | 1,743. Seen: one new token refused after a clock stood still |
| S6 | Peers refuse wrong, expired and retired certificates | **Broken**: 570, 3060 | 6 (no retired or expired ones) |
| S7 | Other sites' pages are refused | Held | 1 |
| S8 | A transaction's id serves only its project | Held | 715 |
| L1 | Requests within the limits work, and others get an error | Held | 2,076 |
| L2 | A read ends within 4.5 s | **Broken**: 660, 972 | 1,241,913 |
| L3 | A node without a majority refuses at once | **Broken**: 5402 | 12,194 |
| L4 | Overload brings harmless refusals, and fair shares | **Broken**: 2552, 2700, 3064, 3113, 3114 | 26,920. Seen: 3064, in [both long runs of the check](the-last-check-of-version-13.md) |
| L5 | Memory is bounded, and does not grow with idle groups | **Broken**: 3083, 3120 | 600,000 idle groups and a flood of 600 clients stayed within the bounds |
| L6 | Indexes never refuse a write | Held | 623 |
| L7 | Deleted data leaves the disk within 80 minutes | **Broken**: 46, 5232 | An idle `serve` of `508ef70c` still had a value after 83 minutes |
| M1 | Accepted mail is delivered once and whole | **Broken**: 5263 | 1,128 |
| M2 | UIDs never repeat | **Broken**: 5271 | 18 (without IDLE) |
| M3 | Mail goes on beside a dark region | Held | 9 |
| M4 | The README, the tutorial and the packages work as written | Held in part | 17 steps of the README, the tutorial and the mail example work. The packages were not exercised |
