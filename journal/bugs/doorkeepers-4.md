# doorkeepers-4: a run stalled when its sender's old key was revoked

- **Found by** a model tester of the fix of [revoked-1](revoked-1.md).
- **How it showed.** `tally bulk` exited 3 with hundreds of lines shown as refused. A rerun paid each once.
- **Cause.** The log denied lines before the ledger saw them, and the sender took their turns for used.
- **Fix.** Such a line is sent again, as one that is out of turn is.
- **Test.** `TestALineThatIsDeniedBeforeItsTurnIsSentAgain` failed without the fix.
