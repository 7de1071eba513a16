# access-7: a mandate for a mistyped name went to whoever was invited under it

- **Found by** a model tester.
- **How it showed.** `tally mandate 100 hosue 5000` was booked. An admin without the root key invited `hosue`, and emptied the account.
- **Cause.** Only an open and an approver checked that their name is an owner's.
- **Fix.** Version 7 refuses a mandate and a reserved range for an unknown name. The other names in commands give nothing to their holder: a wrong payee, placer or submitter only has the command refused. The way out is to invite the owner first, as for an approver, so no client needs a new field. A mandate from before stays until it is set to 0, since the ledger cannot tell a slip from an owner who is still to come.
- **Test.** `TestAMandateAndAReservationNameAnOwnerThatExists` in `ledger`, and `TestAMandateForAMistypedNameIsRefused` in `internal/ops/cli`.
