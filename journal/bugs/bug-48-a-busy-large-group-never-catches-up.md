# Bug 48: a busy, large group never catches up

**How it showed.** A replica fetched the whole state of a group again and again, and never came closer than 18 s to its peers.

**What caused it.** The source trimmed its log while it sent the state, so the entries that followed that state were gone when it arrived.

**How it was fixed.** The source keeps its log from the beginning of each transfer until two minutes after its last page. The log may double for that, or grow by 512 MiB if that is more.
That fix is older than this file. It was in doubt, because the program that first showed the fault writes more from one project than `bulk_write` now allows.

**Which test shows it.** `the_entries_that_follow_a_state_stay_in_the_log_while_it_is_fetched`, in `crates/storage/tests/store/transfer.rs`. A second store takes the same writes and must lose the entries,
so the test cannot pass for want of load.

**What the fix cost.** The disk space above. A transfer during which the node logs more than that still begins again.
