# Bug 212: a dark region blocks another's large reads

**How it showed.** After a region had gone dark, a healthy node refused all of a project's large reads until it came back.

**What caused it.** Replies for the dark region waited for room on their connection, with no time limit, and held the project's share of the class `reply` meanwhile.

**How it was fixed.** A reply waits three seconds at most, and its caller is then sent a refusal. For three seconds after any such refusal, no reply waits for that connection at all, so a region that is slow but alive cannot fill the limit again.

**Which test shows it.** `large_answers_do_not_wait_for_ever_for_a_caller_that_has_stopped_reading`, in `crates/transport/src/rpc/server.rs`.

**What the fix cost.** Large reads that are passed over a slow link are refused sooner. A transaction whose home drops its reply in this way is settled through the logs, so its read gets `ABORTED`.
