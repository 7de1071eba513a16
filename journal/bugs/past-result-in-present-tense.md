# clearing-4 and clearing-5: a waiting payment was called paid, and an approved one unpaid

- **Found by** a model tester.
- **How it showed.** A corrected amount under a reference that only waited was told that the reference "was booked". A transfer that was sent again under its id after its approval exited 10, as did `tally lookup`, and with `--receipt` it exited 1.
- **Cause.** The commands put an entry's result in the present tense, and `reference_reused` stands for a wait too.
- **Fix.** `standing.Of` says whether a reference is booked, waits or is free now, and every command asks it where a result may be out of date. An approved command shows its approval, whose receipt replaces that of the wait. A refused id still exits 4, and names any later try that has paid it.
- **Test.** `TestEveryCommandSaysHowAPaymentStandsNow` in `internal/ops/cli`.
