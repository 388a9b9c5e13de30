# Bug 3850: a reset leaves acknowledged entities

**How it showed.** An independent test of `quorate serve --memory` found entities after 4 of 60 resets that followed a transaction over two groups, and after 52 of 60 that followed 100 queued messages.

**The cause.** `/reset` listed the stored keys, and assumed that every acknowledged write was among them. Intents and messages are applied after the answer.

**The fix.** It first waits until each group that is unfinished at its arrival has been seen finished. A message leaves its outbox only after it has arrived, so that covers the receivers.
After 10 s it deletes what it finds, and answers 503.

**The test** is `a_reset_leaves_nothing_of_a_transaction_over_several_groups_or_of_its_messages`.

**The cost.** A reset waits for that work. With none outstanding it looks at an empty list.
