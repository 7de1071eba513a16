# coiners-2: `successor found` took a used name whose row it inherited from the archive

- **Found by** a model tester.
- **How it showed.** A learner joined by a token while the later survivor was down, and two packs were archived. `found` gave its name to a new voter and exited 0. That voter's key was refused, and nobody voted.
- **Cause.** The fix of [millers-1](millers-1.md) read only the names in the survivors' own logs. A successor also inherits the archive's later entries, and votes.
- **Fix.** Every entry that is inherited after the source's log passes through `estate.push`, which now notes the names whose rows it writes. `found` refuses those too.
- **Test.** `TestANewVoterTakesNoNameThatOnlyTheArchiveLists` fails without the fix and passes with it. The tester's script passes. Votes take the same path, and have no test of their own.
- **Cost.** A vote has no result yet, so a name counts as used even if the entry that lists it was refused.
