# port-hidden-loss: a voter could store the block that showed its own loss

- **Found by** a model's review of what 43d5c995 had merged, by reading. It was not reproduced on real processes.
- **What R13 demands.** A voter that meets its own signature on a slot that it has forgotten records the loss before it stores that block. A crash in between would otherwise leave a disk that looks whole.
- **First cause.** The core now runs in turns, and a caller goes on once its event has had one. The session learned of the loss only in the flush after that, which another goroutine may take. It was never released.
- **Second cause.** A session that is over drops every event, so it stored such a block unjudged. That needed a change of notary or damaged memory at the same moment, and now also the loss of the state.
- **Fix.** The session learns of it in the event's own turn, and one that is over stores no such block.
- **Tests.** `TestASessionKnowsOfAForgottenSignatureInTheTurnThatMeetsIt` and `TestASessionThatIsOverStoresNoBlockThatWouldHideALoss` fail without it.
