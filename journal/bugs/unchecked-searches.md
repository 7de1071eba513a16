# unchecked-searches: three cases in which no second voter can make a search

All three are open.

- **Found by** the model that wrote [the rule](../two-voters-make-each-search.md). A model tester showed each on a running cluster.
- **`inherited-search`.** A leader votes for its own batch before another voter has checked the search. If the other two are then lost, a successor inherits that vote, and a false search books a reference twice.
  Dropping such votes would lose saved entries, since a lost voter may have completed their certificate. A sound fix repeats the searches, which takes the runs and a ledger. `found` has neither, and the survivor's own are the suspect.
  `TestASuccessorInheritsNoFalseSearchOfItsSurvivor` is expected to fail.
- **`search-under-way`.** A batch is sealed without a second while both peers can search. One then fails, and the other cannot search, so it votes for nothing from that batch on. Seconding every search would end it, for a round trip on each referenced payment.
  `TestASearchThatWasUnderWayAtTwoFaultsStopsNoOtherCommand` is expected to fail.
- **`unseconded-search`.** A voter of 02f908de never asks a second, so any of its searches has that effect beside a voter that is away and one that lacks runs. It ends with that voter's upgrade.
  `TestASearchOfTheSixthReleaseStopsNoOtherCommand` is expected to fail.
