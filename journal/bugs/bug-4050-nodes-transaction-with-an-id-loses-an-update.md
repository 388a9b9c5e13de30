# Bug 4050: Node's transaction with an id loses an update

**Who found it.** An independent test of the clients.

**How it showed.** A program made `transaction({id})`, read without `run()`, and committed. A rival's update was lost.

**The cause.** Node sends the id and `new_transaction` together. The read was put into the named transaction before the library was examined. Node got no id back, and so began and committed another, which had read nothing.

**The fix.** Nodes and gateways refuse `new_transaction` from such a library even beside an id. The documents had said that they do.

**The test** is `clients_that_can_begin_two_transactions_for_one_must_begin_it_first`.
