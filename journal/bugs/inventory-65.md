# inventory-65: both judges of P3 allowed two indexes

- **Found by** a model tester, reading the history of the judges.
- **Cause.** After a failing lab run, balances were judged apart from the log. That hid [inventory-47](inventory-47.md).
- **Fix.** Both hold every answer's index to every earlier one. The checker also holds each certificate to all that came before.
  A history with `prove_results` is now of confirmed state, so like a plain one it may carry the certificate of the block in which that state ends.
- **Tests.** The planted breaches "a balance behind a certificate" in the checker, and a balance from before an entry in the lab.
  The checker's own sample of a real run has three steps back, and its test now demands that they are found.
- **Cost.** None.
