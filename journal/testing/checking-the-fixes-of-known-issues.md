# Checking the fixes of known issues

*The independent check's runs after bugs 415, 827, 1400, 2283, 2284, 2320 and 2321, and what stays open.*

2027-01-08

All runs had four cores of a crowded machine.

| Code | Flags | Seed | Operations | Result |
|---|---|---|---|---|
| `8958166f` | `--rate 400 --secure --direct` | 195765160 | 77,264 | Passed |
| With 415 and 827 | `--rate 500 --calm 40s` | 983147972 | 82,710 | **Calm, 8:** [a new case of bug 2281](../bugs/bug-2281-a-query-waits-for-another-projects-new-group.md#a-region-that-has-not-been-sent-the-write). **1:** the check still expected a huge limit to keep a query's state |
| With 2321, and traces | `--rate 500 --calm 110s` | the same | | **Calm, 23:** that case |
| With its fix | the same | the same | 151,153 | **Calm, 12.** The one that was printed is a refusal with `commit/turn`, beside turns of 170 ms. The others were not kept |
| | `--rate 400 --calm 40s` | 72409042 | 138,740 | Passed |
| | `--rate 400 --calm 40s --secure --direct` | 38982203 | 154,804 | Passed |

No run had a wrong answer. 400 is the rate of `make test-check`.

## Looked at again, and left open

Nothing was built for these. Every known issue has a test that is expected to fail.

| Issue | Why |
|---|---|
| 305 | The client reaches no server between its two runs, and the second names nothing of the first |
| 262, 463, 923, and 1400 for direct callers | The nodes see the same in a history in which they must serve |
| 892 | The lagging replica needs a minute of its link before it can confirm anything. Either it abstains, which weakens confirmation, or it takes a state where that is smaller than the log |
| 46, 483 | They need generations of slots, and votes that are kept on the disk alone. Each touches most safety rules |
