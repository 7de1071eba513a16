# Testing the searches that two voters make

A model that did not write [the change](two-voters-make-each-search.md) tested it up to 862404b5. The verdicts are model-labelled.

## What was tried

Three voters and their notaries ran as separate, unchanged programs, with runs of 64 references. The load was files of 150 new references, repeats of old ones, and transfers with no reference. Each bill paid 1, so a balance counted them.

| Trial | Result |
|---|---|
| One voter lacks runs, and the only second is paused twice and killed once. Then a wipe, a kill, and two stalls of 6 s while runs seal. | 10,950 bills and 231 repeats, and each bill was booked once. No plain transfer failed, and outside the stalls none took a second. |
| `dated=0` with one voter paused, which then had to vote beside a killed one | 600 new bills were booked, and none was refused. |
| A rolling upgrade from 02f908de with two kills, the switch and three restarts, twice | 22,800 bills were booked once each. |
| A successor of one voter after that | 15 repeats booked nothing, and 150 new bills were booked. |
| A key is revoked while four of its commands wait for a paused second, three times | None was booked. An owner with a single reference did not wait. The likely reason is that it had none in any run. |
| All three voters move | Clients reach none until `tally move`, as at 02f908de. References are booked afterwards. |
| 3,000 seeds of the simulator | No failure, with 1,735 searches logged. |

## Finds

- Reading showed that [a successor still judged a search by its time alone](bugs/lasting-search-dropped.md). That is fixed.
- [References were refused beside a voter that had moved](bugs/second-had-moved.md), which 02f908de booked. That is fixed.
- The author's [three open cases](bugs/unchecked-searches.md) all showed. Each now has an expected failure and a row in the known issues. One had been listed among the promises as a limit.

## The changed tests

| Test | Verdict |
|---|---|
| `TestAnAuditFindsAFalseSearch` | Stricter. It demands `too_old` unless a signer passes the search, and the audit must still blame a forced one. It calls the signers' checks itself, so the voter's use of them rests on the next two and on the cluster tests. |
| `TestAWipedVoterPassesNoSearchOnItsMakersWord` | The old test demanded the bug. The new one also keeps the refutation once the runs have come. |
| `TestABatchWithAFalseSearchIsIgnored` | As strict, and it adds the slow search. |
| `TestTheSecondVoterRefutesASearchThatMissesAReference` | As strict. Its line on the wiped voter has moved to the test above. |
| The simulator's searches | As strict as before, but the new rule is not modelled. The check holds a search that lasts until a claim to its time alone. It would blame a right survival, and no seed did, so none seems to reach one. Only unit tests cover that. |

## Leads

- A voter that fetches runs dials the seats' listed addresses, and its feed's sources. A fetch from a moved voter was not tried.
- Commits that all take over 5 s were not tried, only stalls.
- A false search was not made with unchanged programs, since that takes a fault in memory.
- Give the simulator stretches of over 5 s with no claim, and a model of claims of its own.
