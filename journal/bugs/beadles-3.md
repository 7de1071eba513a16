# beadles-3: an old node.json outranked the logged notary

**Found by** a model tester of the fix of [sheriffs-3](sheriffs-3.md).

**How it showed.** Under the fifth release an edit had changed a notary. Its voter was wiped, got its first settings back, and called the dead one for ever.

**Cause.** Both appointments had one number. The voter met the first as it copied the log, and its settings decided the tie.

**Fix.** A peer's row wins a tie, and the voter's own log no longer does once a peer has answered.

**Test.** `TestAVoterThatCopiesTheLogDoesNotReturnToAnEarlierNotaryOfTheSameNumber` in `internal/notary/appointment`.

**Cost.** None.
