# scriveners-2: a try was `denied`, and an earlier try of its reference was booked afterwards

**Ended in version 6 of the ledger,** where [a retry names its refusal](../a-retry-names-its-refusal.md). `TestADisplacedTryEndsAnEarlierTryFromAnotherHost` and `TestARevokedKeysIDThatIsDatedAheadHoldsUpNoRetry` pass. The notes below are of version 5.

- **Found by** a model tester. A try ended as unknown. The second was in flight while the name's old key was revoked, and was `denied`. Then the first arrived, and was booked.
- **Cause.** The fixes of [answers-2](answers-2.md) and [revoked-1](revoked-1.md) did not meet: that denial never reached the ledger, which kept refusals only where it judged a reference.
  So it also kept none for an `invalid` command or line, or for an earlier release's file line.
- **Fix.** `endEarlierTries` follows every command that can be decoded, and `Ledger.Deny` calls it too. It spends no reference.
  `tally bulk` sends a begin or a halt again that was denied in this way. It had blamed the bounds for the one, and believed the other.
- **Tests.** `ledger/denial_test.go`, `TestADeniedTryEndsTheEarlierOnesAndARevokedNameHoldsUpNoLaterOne` and `TestARunGoesOnAfterALineThatTheLedgerNeverGot` were seen to fail without the fix and pass with it. So was the tester's script.
- **Cost.** A revoked key's command that a voter took before it knew of the revocation displaces the owner's tries of that reference that are already under way.
  If the name has another key, nothing tells the thief from the holder on a fast clock, so its id's date counts: the reference can be held up for the deduplication window after the voter took it, a minute by default, as by a key that is not yet revoked.
  Not counting that date would let such a holder pay twice. If the name has no key, the date does not count, and no later try is held up.
  That is open as `scriveners-2-ahead`, and `TestARevokedKeysIDThatIsDatedAheadHoldsUpNoLaterTry` shows it.
  On a slow clock `tally bulk` must wait before it sends a denied line again: see [curators-3](curators-3.md).
- **Not covered.** A `displaced` try raises no refusal, or a sender on a slow clock would never get through. So it does not end an unknown try from another host that is dated after the last refusal.
  That is open as `scriveners-2-displaced`, and `TestADisplacedTryEndsAnEarlierTryFromAnotherHost` shows it. Neither gap has been shown on running processes.
  A fix of each was tried and not kept: see [answers-2](answers-2.md#a-second-attempt-which-was-not-kept).
