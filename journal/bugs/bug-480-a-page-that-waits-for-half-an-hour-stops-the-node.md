# Bug 480: a page that waits for half an hour stops the node

**How it showed.** An independent review found it by reading the code. It was not seen on a real node.

**What caused it.** A page of a state can wait behind a long apply in its group. The store discards the earlier pages after half an hour and then refuses the next, which the worker takes for a failed disk.

**How it was fixed.** The protocol drops a page that is due more than ten minutes after the one before it, and begins the transfer again.

**Which test shows it.** The script `catch_up/a_transfer_that_has_stood_still_for_long_begins_again`.

**What the fix cost.** Nothing. The source has forgotten the transfer by then.
