# A spent mandate still moved a cycle's position

- **Found by** a model tester, by reading.
- **How it showed.** With nothing left of a mandate, its holder could pass any amount from a member through the account to an issuing account, or the other way. The balance stayed, but the owner's position in the cycle moved by that amount, with no approval.
- **Cause.** Mandates and approvers were asked for the net debit. A cycle counts payments between members and not those with issuing accounts, so two legs that cancel in the balance do not cancel there.
- **Fix.** Version 7 nets the two kinds apart, and asks the mandate and the approver for both. Judging gross debits would have ended it too, but then a circle of payments needs mandates for all its turnover. Ending a spent mandate would have left the same way open to one with 1 left.
- **Test.** `TestLegsMoveNoPositionBeyondAMandateOrAThreshold` in `ledger`.
