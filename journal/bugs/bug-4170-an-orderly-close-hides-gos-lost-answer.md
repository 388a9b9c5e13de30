# Bug 4170: an orderly close hides Go's lost answer

**Who found it.** An independent test of the fixes of bugs 3451 and 3454.

**How it showed.** A TCP relay read the answer to Go's put, lost it, and closed the gateway's connection in order. The put applied twice.

**The cause.** That close counts as a receipt, because a Go program can exit before it has answered the ping behind its answer.

**The fix.** Go's copies are gRPC's own retries, and gRPC makes none once an answer's head has come. A relay that cut the answer after its head, within its message or before its trailers showed that. So Go now gets the head first, and the rest once it has answered a ping behind that. If the rest is lost, its program is told `UNAVAILABLE`.

**The test** is `test_no_copy_applies_if_a_relay_loses_the_end_of_an_answer_and_closes_in_order`.

**The cost.** None. The answer waited for that ping already.
