# idle-between-gaps: a voter on a weak host never drew level

- **Found by** a model that ran 02f908de on separate machines (machines-1).
- **How it showed.** A voter whose host withheld half its time stayed 3 to 8 s behind for a whole run. It fetched at 40,000 to 58,000 entries a second beside a log of 40,000, and waited 0.3 to 2.1 s between fetches.
- **Cause.** A fetch went on only while each lap was half as long as the last. At that pace none is, so the voter hung up after every lap, and searched for voters and then for learners again. That the waits were those searches is inferred from the code.
- **Fix.** A voter keeps its sources while it gains at all, until it is near enough for one stream. It matters more now that [the log waits for that copy](../signing-only-what-is-held.md).
- **Left.** It has not run on such machines again. A voter that takes the log more slowly than it grows still cannot catch up.
- **Test.** `TestAVoterThatGainsSlowlyKeepsItsSourcesUntilItIsNear`.
