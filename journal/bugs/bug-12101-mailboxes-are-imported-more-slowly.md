# Bug 12101: mailboxes are imported more slowly

**This bug is open.** It loses no data and gives no wrong answer.

**Found by** [a comparison with `8ca22a63`](../speed/results-of-version-15.md#imports-and-exports).

**How it showed.** `scripts/time_transfer.py` imported 7,973 to 8,718 entities of mailboxes a second, against 9,354 to 12,591. One large group and single entities were level.

**The cause** is not known. One run of `118e7187`, which lacks the claims on room and the gateways' credit, imported 10,162.

**It may be noise.** The script's input is not seeded. Five further inputs were imported at 7,688 to 12,364 entities a second, and taking out the gathering, the longer window or the relay changed no input's rate by a fifth. The next comparison should give both versions the same file.

**No test shows it,** since speed is not tested.
