# Bug 5265: a UIDVALIDITY that ran ahead of the clock is given again

**Found by** an independent test of the mail server.

**How it showed.** Thirty folders were made at once, the mailbox was put back, and one was made again in the second that equalled its lost UIDVALIDITY. Its UID 1 then named another message.

**The cause.** The user's last UIDVALIDITY was in the mailbox, and went back with it.

**The fix.** It is the id of a key in the group `Ledger/ADDRESS`, where an import can only add a lower one. A whole cluster's restore still takes it back, so one that ends within those seconds relies on the clock.

**The test.** `TestAMailboxThatIsPutBackRepeatsNoValidity`.

**The cost.** Two small entities for each user.
