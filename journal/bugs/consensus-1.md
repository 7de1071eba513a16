# consensus-1: a successor dropped receipted entries that the survivor had signed

**Found by** a model tester of consensus and recovery. The project's checker had shown it too, and the promise had been weakened to match.

**How it showed.** a and b sign a payment, and b gives the receipt. a dies before b's signature reaches it, and b and c are lost. The successor founded on a has another
entry at that index. If a had served the payment and crashed before its next sync, `join` refused a itself.

**Cause.** `fence` reported only the last stored block. The votes and batches that R5 makes durable were never read, and the first start gave the journal up.

**Fix.** `fence` replays the journal as a start does (`consensus.Finish`). `found` puts certificates first, and goes on with one voter's slots unless a certificate, or another voter's
decision, contradicts them. It certifies those entries itself, in an era of the genesis with keys that it never stores, and writes the blocks to the file `carried`.
A voter adds them to its log before its first core starts; everybody else gets them through the feed.
The era's id names the survivor's own log. The first version lacked that: a pruned survivor could then prove no snapshot, and the successor never started.

The design that was proposed had the successor's first slot append them, under a new field of the genesis. It lost for three reasons. The field locks out every earlier learner and client.
One slot holds at most 256 MiB, and the archive can be further ahead than that. And it changes the core. An era adds no trust: the genesis is the operator's word on all eras already.

**Tests.** `TestASuccessorKeepsWhatItsSurvivorSigned`, `TestAPrunedSurvivorLendsItsStateThoughEntriesAreCarried`, `TestVotesGiveWayToACertificate`, and in the simulator `TestAJournalLeadsToAllThatItsVoterSigned`.
The checker's judge now applies every check to answers about carried entries.

**Cost.** A survivor's file has version 2, holds commands, and is private. A vote that lost is carried if nothing that survives contradicts it, so `found` prints that range. Nothing on a command's path changed.
