# wardrobes-3: `join` passed a voter that was fenced again after its first `join`

- **Found by** a model tester of the fix of [janitors-5](janitors-5.md).
- **How it showed.** Both loops of the runbook were run twice, all exited 0, and the successor could not start.
- **Cause.** The key was compared only at the first `join`.
- **Fix.** It is compared until the node holds a certificate of the successor.
- **Test.** `TestAVoterThatWasFencedAgainDoesNotJoinByItsEarlierFile` in `internal/ops/successor` fails without the fix.
- **Cost.** None. A voter that is fenced again and simply started is still refused only by `resume`.
