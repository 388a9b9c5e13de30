# Bug 3800: messages are never delivered beside another project

**Found by** an independent review of the design.

**How it showed.** 2,832 acknowledged messages stood still for five minutes while another project made one lookup a second, and arrived once it stopped.

**The cause.** The work paid for its groups and for its bytes in two steps, on one account and under one short deadline. The first payment overdrew the account, and the second timed out waiting for that debt. Each retry paid the first again.

**The fix.** `pay_for_commit` takes both numbers, and admits their sum at once.

**The test.** `messages_for_a_thousand_groups_arrive`, on a single node, since other regions' accounts refill and let a few pages through.

**The cost.** None. A project pays the same sum, and waits once.
