# away-1: `tally resume` waited for a key that waited for `tally resume`

- **Found by** `TestAWitnessVetoesAnUnattendedStart`, on a starved host. It was never released.
- **How it showed.** All voters and notaries had gone back together. The command should have refused and named the successor. It exited 3 for as long as it was run: "voter b is not yet ready for a permit".
- **Cause.** A voter that finds its disk lost records that at its notary, and its seat then no longer answers a roll call. With two such seats every notary stays away, which is right.
  A voter shows its key only once its first write is recorded, and an away notary can hold that one back. The command demanded the keys before it would judge the disks, or excuse a notary.
- **Fix.** While it judges whether to excuse notaries, the command demands no key. It still does before a permit.
- **Test.** `TestAResumeNamesTheSuccessorWhileRestoredNotariesHoldBackAVotersFirstWrite` starts one notary last, which gives that order.
