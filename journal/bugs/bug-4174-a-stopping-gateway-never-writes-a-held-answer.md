# Bug 4174: a stopping gateway never writes a held answer

**Who found it.** An independent test of the fixes of bugs 3450 and 3456.

**How it showed.** ndb was paused with a put under way, and its gateway restarted in order. The program went on 125 s later, and its copy applied.

**The cause.** The fix of bug 3450 held the answer for a pong, and closed the connection without having written it. The copy was expected for only two minutes.

**The fix.** An answer is held for 2 s at most. It then lies in the paused client's socket, and a copy is still expected.

**The test** is `a_paused_application_finds_its_answer_after_the_gateway_has_stopped`.

**The cost.** None. An answer that is stuck behind large replies can still be lost in such a stop, and a copy after two minutes then applies.
