# coiners-3: a voter that retained more than the others never saved the lost packs that it alone held

- **Found by** a model tester.
- **How it showed.** One voter's log started at pack 6, and the others' at 14. The archive went back to 3 packs. After 90 s packs 6 to 13 were still on one disk, and the alarms advised giving them up.
- **Cause.** That of [coiners-1](coiners-1.md). The voter walked back only as far as the heads that the others had written since.
- **Fix and cost.** Those of coiners-1.
- **Test.** `TestARunningNodeSavesItsPartOfALossThatBeginsBeforeItsLog`, in its case "the middle". The tester's script passes.
