# The first fixes of version 14

An independent test, by somebody who had written none of them, read the new designs and tried them on real processes. It had twenty minutes of a busy machine, so nearly everything ran once.

## What it found

| Bug | | State |
|---|---|---|
| [5700](../bugs/bug-5700-a-get-is-taken-for-the-sequel-of-a-lookup.md) | A current get from Java or Node lacked an acknowledged commit. The fix of 4600 caused it | Fixed |
| [5701](../bugs/bug-5701-a-querys-note-is-read-as-a-lookups.md) | Ruby's and PHP's queries with an ancestor, an offset and a limit failed. The fixes of 4600 and 6405 caused it together | Fixed |
| [5702](../bugs/bug-5702-a-snapshot-read-at-a-gateway-goes-backwards.md) | A snapshot read at a gateway went backwards once, beside stopped clocks | Fixed later |

The first came from reading the code, and the second from a comparison with a list. The check and the recorder ran on code that had both, and found neither.

## The runs

The recorder was changed in one way: it says that it keeps the ids of transactions, which the fix of 3097 needs. Its judge was left as it was.

| Run | Code | Result |
|---|---|---|
| `quorate-check` for four minutes | `60341b79` | Passed, with 216,211 operations and 56 faults |
| The recorder, calm and without mail | `60341b79` | Only known issue 4602 |
| The recorder's rolling upgrade from `b299f29f`, twice | `60341b79`, and `d3553341` | **Both failed,** for snapshot reads of one group that were refused without a majority: 65 and 48 times. Also known issues 135, 4602, 4604, 5231 and 5311 |
| Outages of a majority, as a control | `b299f29f`, and the fixes of 5700 and 5701 | **Both failed** in that way too: 192 and 75 times. So it is not new. It looks like known issues 505 and 987, but was not traced |
| The recorder with wrong clocks | The fixes of 5700 and 5701 | **Failed,** for 5702. Also 4602 and 5311 |
| The same | `b299f29f` | Only 4602 |
| 118 queries with offsets and limits, paged as Ruby and PHP do | `60341b79`, and after the fix | 35 failed, for 5701. Then none |
| Seven libraries' commits, with and without a transaction, at a node and a gateway | `d3553341` | Just the documented ones were refused, and those wrote nothing |
| An encrypted backup of `b299f29f`, through the upgrade and a restore | `60341b79` | The upgrade was refused without the key and with a wrong one. A key with CRLF was taken. A write made while the key was missing was restored, and the restored cluster's files did not have the key. A first run failed because the test had put the key in capitals, which makes it another key |
| The scripts of 6000, 6252, 6253, 6400, 6401, 6403 and 6405 | `60341b79` | Passed |
| Those of 6004 and 6402, adapted to secrets in files | The fixes of 5700 and 5701 | Passed |
| Those of 6001, 6002, 6003, 6005, 6006 and 6008 | `d3553341` | Passed. That of 6003 first could not tell, for lack of the mail server |

Known issue 5311 showed in all four runs of the new code with faults, and in neither run of `b299f29f`. In the control it showed four times. That was not traced.

## What the project's own tests found after the merges

| Test | Cause |
|---|---|
| Two tests of the memory that waiting calls take | The wrapper that ties a read's replies together held a second copy of each call, so 27,000 calls took 147 MiB, where they had taken 104 and may take 128. It is no longer an `async fn`, and they take 114 |
| The test of known issue 3611 | Its export had begun to succeed. [The bug's entry](../bugs/bug-3611-an-export-does-not-ride-out-a-restart.md) has its new form |
| Two tests with Python's client | One expected bug 6053, and now expects every deletion, and `OUT_OF_RANGE` after an erasure. The other found that Python's `.proto` file lacked three new fields |

A crash test also found [bug 5766](../bugs/bug-5766-two-segments-of-the-log-have-one-start.md), which is older than these fixes.

## A second reading

Another independent reader took the checks of disks, the reserve, the backup's log, the resumed restore, and all that is stored or sent before the upgrade. It also judged the tests that had changed. It ran nothing.

| Finding | What became of it |
|---|---|
| [Bug 5760](../bugs/bug-5760-a-cached-copy-counts-as-lost-while-memory-is-full.md) | Fixed |
| On a file system without direct reads, a check drops the kernel's pages, and so a copy that it could have rescued (5761) | It stays. Without that, the check would pass a bad disk there |
| The promise about a gateway's order of commits left a case out (5762) | The promise, which is new, now names it |
| Four scripts were no longer replayed with the pings that are shipped (5763) | They are again |
| No test has the refusal of bug 4110 at version 13 any more (5764) | The test of the upgrade's secrets has it again |
| The test of bug 4734 stops after its first timely pause, where it used to go on (5765) | It goes on again |
| The check's demo sets `allow_repeatable_commits`, so the check does not meet the default | Only its run with `--repeatable-commits` does now |

## The runs on the last code

These ran side by side on `bc3b08ea`, after the whole test suite had passed in a fresh clone. None lost a write or gave a stale current read.

| Run | Calls | Result |
|---|---|---|
| The recorder with wrong clocks | 230,994 | Only known issue 4602 |
| The recorder with a majority that changes | 259,959 | Only known issue 4602 |
| The recorder's rolling upgrade from `b299f29f` | 312,270 | **Failed** as before: 8 snapshot reads were refused without a majority, for no known reason. Also known issues 135, 4602, 4604, 5231 and 5311 |
| The scripts of 6000 to 6003, 6005 to 6008, 6052, 6053, 6252, 6253, 6400, 6401 and 6403 to 6405 | | Each passed three times of three, and so did its control |

## What the first test did not try

It did not try the refusal of version 12, erasures, the reserve of floors, or the real client libraries. Checks of disks, exports and the backup's log met only their own scripts, the check and the recorder.
