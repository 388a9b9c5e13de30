# Bug 1030: a restore forgets an operator's choice

**How it showed.** An independent review of the fix of [bug 813](bug-813-a-replica-that-has-missed-an-order-loses-its-copy.md) found it by reading. A restored store had the chosen rows, and said that they went back to no choice.
A replica that had missed the order could then have taken that state without keeping its own copy aside.

**The cause.** A restore builds each acceptor state anew from the fields that it knows, and `choice` was not among them.

**The fix.** The restored group has the name that its stores had. If they differ, it gets one that matches no other, until the next writes [settle it](bug-1031-a-doubt-about-a-choice-never-ends.md).
An acceptor state that cannot be read contributes no name.

**The test** is `restored_rows_still_go_back_to_an_operators_choice` in the storage crate, which fails without the fix. The loss of a copy has not been run. The fix costs nothing in a group without a choice.
