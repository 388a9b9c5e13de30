# The older scripts on version 13

*The scripts of earlier faults were run against `6656141e`, which is `feaa8403` with the change that became `62a8b039`. None showed a lost write or a wrong answer. The known issues 46 and 261 are still there, and the failures of 256 on full cores are not explained.*

Each script sets up one fault with real nodes, and says whether it shows. Up to ten ran at once on five cores of a busy machine.
Of 166 scripts, 153 passed at their first run. They are the 164 older ones, 415 and 1200. Not run was 320, which takes 20 GiB.

| Fault | First run | Why | Afterwards |
|---|---|---|---|
| 46 | Could not tell | The overloaded node refused its loading | Failed alone: a known issue |
| 261 | Failed | A known issue | Not run again |
| 256 | Failed | Five current reads at one node failed, the first with `UNAVAILABLE`. The other three nodes read every write | See below |
| 250, 263, 266, 271 | Could not tell | With TLS, a new node now waits for an operator (3060) | Passed with `cluster admit` |
| 257 | Could not tell | Its plain copies wait for a salvage, as before | Passed with `prepare-move` before the copying |
| 270 | Could not tell | Its cluster of copies waits too | Passed with a salvage of the copies |
| 48 | Could not tell | The replica caught up, but the script's load was too light to count | Passed alone |
| 192 | Could not tell | Its loading was refused with `commit/links` | Passed alone. On full cores it could not tell with `729cc945` either |
| 16 | Could not tell | Only one region answered `replace` in time | Passed twice, as did `729cc945` |
| 331 | Could not tell | A founder had no majority in reach after 40 s | Passed twice, as did `729cc945` |

What the scripts judge was not changed. 16 and 331 each start ten nodes, and failed in the same minute, so the cause was most likely the lack of cores. That was not shown.

## 256

It was run again with both builds, partly side by side. The heavy scripts were 45, 46, 237 and others, on the same cores during its last reads.

| | Failed beside the heavy scripts | Failed under less load |
|---|---|---|
| `6656141e` | 3 of 5, the first run included | 0 of 6 |
| `729cc945` | 0 of 4 | 0 of 3 |

Each time the old disk stayed out, and only the first node that was asked failed: "no region could serve this group in time". The two later failures were of one read each. The script counts a refusal as a miss, and prints only a node's first miss.
These runs are too few to tell a lack of cores from a loss of availability in version 13, and the cause was not found.
