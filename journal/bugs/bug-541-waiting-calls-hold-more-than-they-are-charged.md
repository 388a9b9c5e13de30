# Bug 541: waiting calls hold more than they are charged

**How it showed.** A node under overload once outgrew its 1,400 MiB, and no profile was kept. We measured what a waiting call holds. On one connection, which may hold 128 MiB, 65,000 calls took 187 MiB. Calls that came between other frames took 18 kB each, of which 8 were the read buffer.

**What caused it.** A call was charged 2 KiB, where its task and its stream take 2.9, and about 4 once it waits in a queue. And a request that had come in one piece was not copied, so it kept the whole buffer that it had been read into.
The limit of 1 GiB for small calls could thus stand for two with honest clients, and for more with hostile ones.

**How it was fixed.** A call is charged 4 KiB, and its request is always copied. An admitted call takes more than that, which was [bug 548](bug-548-the-limits-on-memory-add-up-to-more-than-was-promised.md). Its fix has raised the charge to 5 KiB.

This does not prove what killed that node. It had 350 MiB to spare, which 90,000 waiting calls fill, and its settings allowed over 500,000. They still allow 260,000, so such a node needs a lower `max_requests`.

**Which test shows it.** `waiting_calls_take_no_more_memory_than_their_connection_may_hold` and `a_request_does_not_keep_the_buffer_that_it_was_read_into`.
The second replaces a test of the whole process, whose limit of 14 kB a call held only until the router began to ask other regions. After that a call takes 14.5 kB, and without the copy 22.5.

**What the fix cost.** A connection may have half as many small calls waiting, about 32,000, and counts as heavy from 32 calls on in place of 64. Each request is copied once more.
