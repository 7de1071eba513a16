# remitters-12: a read over JSON took the account `1.000` for account 1

- **Found by** a model tester.
- **Showed** as account 1's balance, where a command with that number is refused.
- **Cause.** `plainDigits` checked only the three requests that write.
- **Fix.** It checks every request of the ledger's service.
- **Test.** Three cases of `TestAMissingAccountIsNeverAccountZero`, which fail without the fix. The tester's script passes.
- **Cost.** A program that reads the account `7.0` must send `7`.
