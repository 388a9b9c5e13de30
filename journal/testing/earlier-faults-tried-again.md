# Earlier faults, tried again

*The scripts of earlier faults were run against `b98dc09d`. No fault has returned. The known issues 46 and 261 are still there.*

Each script sets up one fault with real nodes, and says whether it shows. Up to seven ran at once on four cores of a busy machine.
Of 186 scripts, 180 passed at their first run. Not run were 320, which takes 20 GiB, and 1300 to 1306, which are about scale. At `c64d4c4`, 46, 261 and 262 had failed among the 164 older ones.

| Fault | First run | Why | Afterwards |
|---|---|---|---|
| 46 | Failed | A known issue. Two of its loading threads also ended with `DEADLINE_EXCEEDED`, as the node was overloaded | Not run again |
| 261 | Failed | A known issue | Not run again |
| 151 | Failed | Another project's slowest call took 2.16 s, and 2 s are allowed. None failed. The cores were shared with the other scripts | See below |
| 257 | Could not tell | Its set-up moves three nodes by plain copies, which now wait for a salvage | Passed with `prepare-move` before the copying |
| 270 | Could not tell | Its set-up starts a cluster of copies, which waits too | Passed with a salvage of the copies |
| 1405 | Failed | It gave 1 s of notice, because `stop_notice_s` is 0 by default on loopback | Passed with 15, the default elsewhere. The script asks to be given such a setting |

What the scripts judge was not changed. The scripts of 262, 463 and 514 now pass, but each tries only some cases, and all three remain known issues.

## 151

One failure under shared cores does not say whether the code has got worse. So it ran without the other scripts, alternately with `c64d4c4`, three times each.

| | The other project's slowest call, in s | One query over the deleted rows, in ms |
|---|---|---|
| `b98dc09d`, beside the other scripts | 2.16 | 537 |
| `b98dc09d` | 0.12, 0.11, 0.11 | 87, 85, 58 |
| `c64d4c4` | 0.14, 0.13, 0.13 | 243, 240, 262 |

In the failed run even the single query, with no flood, took six times as long. So the cause was most likely the lack of cores. `c64d4c4` was not tried under that load.
