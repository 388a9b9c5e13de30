# A read in four steps

**The problem.** `read_own_group` had 160 lines, which asked again and again which of eight consistencies applied. The warm read put its two questions to the protocol in its own words. Cold data and flow control will both change that code.

**The change.** A `ReadPlan` is worked out once. The steps `wait`, `answer` and `confirm`, and the view between them, ask only the plan. The warm read takes its kept reply, its view and both questions from the same place. Behaviour is the same.

**What did not work out.** The warm read cannot simply call the steps in their order. It asks the protocol last, so that a read which turns out to be cold is not counted twice, and it asks both questions in one step of the driver. Its reasons for giving up also stay its own, since the general read has a remedy for each.

**A wrong guess** was that this would shorten the code. The function has about 50 lines now, but the plan, the names and their comments add about 150 in all.

**Speed.** It was not measured. The warm read does the same work, with a plan that is a constant.
