# drovers-3: a lost pack hid later payments from `return` and `history`

- **Found by** a model tester of the clients.
- **Showed** as exit 3 for an intact payment, once an older movement of its account was lost. A tail stopped 2,000 entries before the loss.
- **Cause.** A page or a batch dropped all that it had read when one entry failed.
- **Fix.** It ends before that entry, and the next one reports the failure. A page does so only with `hurry`, which the client sets once no node has the whole page.
  A first version cut every such page short, and the checker failed it in 3 of 6 schedules.
- **Test.** `TestALostPackHidesNothingBeforeOrAfterIt`, which fails without the fix.
- **Cost.** The entry that cannot be read is tried twice.
