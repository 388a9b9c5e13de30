# Bug 12100: version 15 saturates earlier on a shared disk

**This bug is open.** It loses no data and gives no wrong answer.

**Found by** [a comparison with `8ca22a63`](../speed/results-of-version-15.md#saturation).

**How it showed.** Five nodes on twenty cores and one disk held 9,680 to 11,713 writes a second, against 11,713 to 15,590. With the data in memory the two versions were level.

**The cause** is not known. One run of `118e7187` had the loss too, so it is older than the claims on room and the gateways' credit.

**No test shows it,** since speed is not tested. The comparison has the commands.
