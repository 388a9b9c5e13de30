# Bug 343: a slow region keeps serving its wrong copy

**How it showed.** With 2.2 s added to its round trips, a region served a wrong copy for as long as it was watched, and raised no alert.

**The cause.** A round of questions lasted a second, and later answers were thrown away. A replica that had heard nobody ruled that nothing was wrong.

**The fix.** A round stays open for each peer that can be heard, for three seconds and two of its round trips. A replica still rules every second on what it has.
It closes a dispute only once a majority has answered and no answer is on its way. An install or an order still ends the round, so that no answer outlives its copy.

**The test** is the script `divergence/a_slow_region_stops_serving_its_wrong_copy`.

**The cost.** A replica that is cut off goes on asking until it is back.
