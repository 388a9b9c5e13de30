# Testing the fourth fixes of version 13

*What independent tests found, what they did not reach, and the runs that failed.*

| Part | New bugs | Of those, caused by a fix |
|---|---|---|
| [A record of every promise](the-last-record.md) | 5230 to 5233 | 5231 |
| The mail server's ledgers | 5260 to 5265, 5270, 5271 | 5260 to 5262, 5264 |
| The tools for operators | 5280 to 5287 | 5281, 5283, 5286 and 5287, all by giving a group up |
| Reads at a time, and gateways | 5310 to 5314 | 5310 to 5313 |
| The leads of [earlier tests](the-census-and-the-third-fixes.md) | 5340 to 5344, 5380 to 5382, 5400 to 5402 | |
| The fixes of the mail server | 5440 | 5440 |
| The fixes of exports, gateways and reads | None | |
| The fixes of recovery | 5460 | 5460, by giving a group up |

Before those fixes, about 40,000 reads were compared with a model on one, three and five regions under faults, and none was wrong.
After them, so were 450 exports beside queued messages and faults, and about 1,350 transactions through gateways beside a slow or lost majority.
The simulator passed 95,000 fresh seeds, four fifths of them with closed times.
Four clusters with TLS, tokens and nodes of `729cc945` were restarted, grown, drained and had nodes replaced under load, and three of them were upgraded. They lost none of 3,052 acknowledged writes.
By an independent reading, no test that these fixes changed is weaker. One of the mail server's had become so, and was mended with bug 5440. Nobody else has attacked that fix.

## Leads

- By reading, the copies that `cluster replace` reads first (5380) can include a move's empty target, or an empty disk that is recovering. That could hide a bad block in another copy.
- By reading, a demo whose first start with `--indexes DIR/index.yaml` has failed overwrites that file at a start without the flag.
- An export of keys or of a namespace reads only its own groups' outboxes. So it can show a transaction's write without a message that this has queued in a group outside the export.
- A resumed export once lost its time on a healthy cluster, beside messages of 500 kB. That looks like bug 3068.
- A second `verify` after groups were given up found a lost one that the first had passed. No entity was lost.
- After a group was given up and the node restarted in order, `restore --apply` got `UNKNOWN` for 30 s.
- A single node that took 48 MB/s of writes refused 4 of about 770 queries without an ancestor. `729cc945` refused none.
- In a new cluster's first seconds, a reply about an empty project names a `read_time` of 1970, which is refused.
- After a disk has failed, a node overwrites and deletes a file named `probe` in its data folder.
- By reading, `restore --keep-newer` has the race of bug 5263.
- One run of `bench rejoin` got an `ALREADY_EXISTS`, probably for its own repeated call.
- One script's close takes 600 ms where it took 500, in `a_cut_link_costs_no_write`.

## Runs that failed

| Run | Why |
|---|---|
| 6 of 25 exports in a first comparison with a model | Probably that load, which sent a message to its own key. That was not confirmed on those exports |
| 2 of 12 runs of the scripts of bugs 5286 and 5287, and then 7 of 12 of the latter's | The group stopped. Not traced |
| `bench rejoin` on four busy cores | See bug 3069 |
| [Both long runs of `quorate-check`](the-last-check-of-version-13.md) | Bug 3064 |
