# Bugs 7080 to 7082: the commands' advice after a loss

**These bugs are open, and have no tests.** They lose nothing by themselves.

**Found by** [an independent reader](../testing/an-independent-reader.md), whose entry has the steps.

- **7080.** `verify` and `diverged give-up` name a lost group by its id, which is a hash, and `restore --group` takes a key. The backup has both, so `restore` could look the id up.
- **7081.** `verify` calls a group of which every copy is damaged "behind", and says to try again. It should say that the group is lost, and name `give-up`.
- **7082.** With three damaged stores, `status` names only the salvage. It should name `restore-store` first, as the salvage's dry run does.

The page on recovery gives the right steps in each case. No change of the commands has been tried.
