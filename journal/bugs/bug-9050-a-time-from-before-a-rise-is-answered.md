# Bug 9050: a `read_time` from before a rise lacks acknowledged writes

**Who found it.** An independent test of the core protocol. A balance was written under a wrong date. After the correction, a lookup at the true time of a second later showed the earlier balance.

**The cause.** After a long stop, a `read_time`'s hour counts from the lowest floor, since replies can name no later time. Floors lag after a rise too, so the refusal was never reached.

**The fix.** Every version from before the last rise counts as too old. Our first fix counted the hour from the rise, which left [bug 10400](bug-10400-the-same-error-twice-gives-a-time-an-older-state.md). Floors also follow a rise by themselves, 10 to 15 s after it. That is safe under any date, because no later stamp is below the rise. Raising them at once would lift more of the commits that were under way.

An export with `--time` had the same fault, since no time is too old for a scan. It is now refused for a time before a correction. Nothing records when the wrong date began, so that holds for all earlier times, as it does for lookups. A restore's rise leaves out no write, and bars no export.

**The test** is `a_time_from_before_a_rise_is_refused_and_replies_name_later_ones`.
