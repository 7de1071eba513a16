# clearing-13: a return by invoice number paid another payer

- **Found by** a model tester.
- **How it showed.** `tally return 102 41 250.00` was meant for invoice 41. It paid the payer of entry 41, and exited 0.
- **Cause.** With no `--submitter`, a number was taken for an index. `post`, `void` and `find hold` guessed in the same way, and `--since 20270105` was an index in a log of over 20 million entries.
- **Fix.** An index takes `--by-index`, and a hold's bare number is refused with both flags named. Taking it for a reference would have let an old script post another hold. A place in the log may be written `index:N`, and must be if it reads as a year, month or day from 2020 to 2059. Refusing every bare number there would have broken scripts to end no ambiguity. `tally reject` now asks for `--read-in` in a successor, as `approve` does.
- **Test.** `TestAReturnTakesNoInvoiceNumberForAnIndex`, `TestANumberThatReadsAsADateIsNotTakenForAnIndex` and `TestHoldsAndPaymentsAreNamedByTheirReferences` in `internal/ops/cli`.
