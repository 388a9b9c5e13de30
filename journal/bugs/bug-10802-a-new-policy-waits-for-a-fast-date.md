# Bug 10802: after a fast clock, a single node's new policy waits for that date

**Who found it.** An independent test of the fixes of expiry. A node got its first policy with a clock that was 30 days fast. After the correction, a new policy was to take effect in 30 days and an hour.

**The cause.** The fix of bug 9100 counted a wait from the anchor, but compared its end with a time that the date caps.

**The fix.** A policy is judged by the running time that is left of its wait, whatever holds expiry's time back.

**The test** is `a_wait_takes_an_hour_although_the_date_is_far_behind_the_anchor`.
