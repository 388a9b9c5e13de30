# Bug 482: a condemned copy withholds its log from a replica that has nothing

**How it showed.** In a random run, three copies of a group were damaged and a fourth was condemned. The fifth replica was empty and never caught up, although the fourth had every entry.

**What caused it.** A replica that has nothing of a group is sent the state, and not the entries. A condemned state is withheld, so the answer was empty.

**How it was fixed.** A replica whose copy has been found wrong sends its entries first.

**Which test shows it.** The script `damage/a_condemned_replica_sends_its_log_to_one_that_has_nothing`.

**What the fix cost.** Nothing.
