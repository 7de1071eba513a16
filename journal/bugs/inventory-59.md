# inventory-59: an issuer can work out another owner's balance, and two tests demanded leaks

Open. It is what remains of [ledger-2](ledger-2.md).

- **Found by** a model that read the project's history.
- **How it shows.** The owner of an issuing account pays 2⁶² into another's, and then sees which further amount gives `overflow`.
- **Cause.** A balance has 64 bits, and that owner may pay in any amount.
- **What was done.** The two tests in `ledger/limits_test.go` no longer demand this leak, or that of [K23](K23.md).
- **What was weighed, by reading.** To refuse every credit to a balance of 2⁶² or more would pass the expected failure and close nothing: the payer goes on in small steps until it is refused.
  Any rule that depends on the payee's balance leaks so. A rule that does not must bound what each issuing account may ever create, and released accounts may be past any such bound.
- **Test.** `TestAnIssuerThatPaysHalfTheRangeIntoAnAccountLearnsNothingOfItsBalance` in `ledger` is expected to fail.
