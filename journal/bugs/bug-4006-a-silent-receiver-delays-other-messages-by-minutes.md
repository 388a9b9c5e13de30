# Bug 4006: a silent receiver delays other messages by minutes

**Found by** an independent test of the core.

**How it showed.** One message for a group without a majority held its sender's others to 128 in 4.5 s. With 120 such senders of 900 kB, another project's messages did not arrive in 30 s.

**The cause.** Each page of an outbox waited for all its parcels, and tried the silent receiver again. Meanwhile it held its part of the worker's 64 MiB for deliveries. So did a page that waited for its project's share.

**The fix.** A worker passes over a receiver that has not answered, and asks it with a step that changes nothing until it does. A page that must wait for its share gives its memory back, and is read again once it has paid.

**The test.** `a_silent_receiver_holds_up_only_its_own_messages`, for the first case. The script that first showed both passes.

**The cost.** Each worker still waits once a minute for a silent receiver. Once that answers again, its messages wait for the replicas' next look, of up to 4 s. A page that has waited for its share is read twice.
