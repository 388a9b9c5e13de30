# Bug 6104: a narrow link before a gateway carries only expired calls

**Who found it.** An independent test of overload, at `b299f29f`.

**How it showed.** A gateway's link could carry 77% of its load for 20 s. Two thirds of that were done, the median read took 4 s, and calls still failed ten seconds after the link had recovered.

**The cause.** Nothing limited what a link was given. The guard of bug 2700 acted only once the queue was 1.5 s long, and not at all if answers were larger than requests.

**The fix** is to [send only on credit](../network/send-only-on-credit.md).

**The tests** are `a_narrow_link_is_used_well_and_its_calls_stay_quick` and those that follow it, in the gateway's rig.
