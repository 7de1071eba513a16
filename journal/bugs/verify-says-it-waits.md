# `tally verify` said that an approved payment still waits

- **Found by** a model tester.
- **How it showed.** For the receipt of an entry that had waited, `tally verify` said that the command "has moved nothing yet", and told the approver what to run. It said so also after an approval or a rejection.
- **Cause.** It asks no node, but used the message of the commands that do.
- **Fix.** It says what the entry did, that the file cannot show what followed, and how to ask. The exit code stays 10.
- **Test.** `TestEveryCommandSaysHowAPaymentStandsNow` in `internal/ops/cli`.
