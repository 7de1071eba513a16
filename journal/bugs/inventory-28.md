# inventory-28: replaced notaries came back with their voters' memory, and the log forked

**Found by** a model tester who went through the limits in the docs.

**How it showed.** Two notaries were replaced by `tally resume --notary`. Their voters went back to copies of disk and mark from that outage, and the old notaries were switched on. An account was spent twice, beside a sound third notary.

**Cause.** Only the third voter heard its notary. It could show the others only signatures, of keys that they had never known.

**Fix.** At its start, and while the log stands, a voter asks its peers' notaries, and asks those peers what notaries have shown them. It keeps a certificate beyond its log on its disk.
One of a later epoch cannot be verified, so it only vetoes: the voter takes no part in its own epoch, and loses no key.
A notary's return after 2 s of standstill starts the wait for witnesses, as a peer's does.

**Tests.** `TestTheThirdNotaryStopsTwoVotersThatGoBackWithTheirMemory` in `internal/ops/operator`, and `TestAWitnessHasItsTimeWhenTwoNotariesReturn` in `internal/testing/sim`.

**Cost.** Up to 2 s more when two notaries return together. Four more calls by each voter every 0.7 s while the log stands. A notary that lies can now stop other voters than its own.

**What is left.** Two such voters that reach no witness are still a whole old quorum. A model reviewer found that missing from the known issues, and the expected failure
`TestTwoVotersThatGoBackWithTheirMemoryAndReplacedNotariesSaveNothingAlone` shows the fork. Left to try: two voters whose notaries were silent together wait for a word from the third seat.
