# Bug 12100: version 15 saturates earlier on a shared disk

**This bug is open.** It loses no data and gives no wrong answer.

**Found by** [a comparison with `8ca22a63`](../speed/results-of-version-15.md#saturation).

**How it showed.** Five nodes on twenty cores and one disk held 9,680 to 11,713 writes a second, against 11,713 to 15,590. With the data in memory the two versions were level.

**The cause** is not known. One run of `118e7187` had the loss too, so it is older than the claims on room and the gateways' credit.

**What we tried.** A build with switches took three suspects out, and ran 12,000 writes a second for two phases of 8 s. None clearly helped, and the default did not collapse at that load. Higher loads and `8ca22a63` were not run.

| Taken out | Write p99 of each phase, ms | GB that the nodes wrote, with the preload |
|---|---|---|
| Nothing | 777, 757; 308, 366 | 15 to 16 |
| [The gathering of young data](../storage/young-data.md) | 907, 2,343; 334, 592; 310, 474 | 22 to 23 |
| [The longer window](../speed/one-long-window.md) | 370, 506; 342, 327 | 16 |
| [The relay](../speed/one-connection-for-two-machines.md) | 374, 455; 350, 557 | 17 |
| All three | 332, 716; 338, 396 | 22 |

The cores waited 14 s for their host during the first runs of the first two rows. Gathering by itself saves 28% of the bytes.

**No test shows it,** since speed is not tested. The comparison has the commands.
