# What a voter holds

## The problem

Five functions decided whether a voter could be stopped, wiped or replaced: `waitingFor`, `AwaitSettled`, `AwaitOthersVoting`, `Release` and `checkStaying`. Each took "it votes" for "it holds all that it has signed".
That stopped being true when voters began to vote ahead of applying, and to keep runs and roots. Model testers showed it four times: [gate-passed-beside-a-lagging-voter](bugs/gate-passed-beside-a-lagging-voter.md), [gate-passed-before-runs-were-read](bugs/gate-passed-before-runs-were-read.md) and [release-ignored-the-journal](bugs/release-ignored-the-journal.md).

## The rule

- **A voter says what it lacks,** in `node.holdings`. Its votes, state, log, journal, runs and roots each add a reason. The answer is in its status and, for a tool that has only a node's credential, in `Testify`.
- **One judge reads those answers,** `carriers` in the operator. It also has each log reach the most that any voter had certified, which needs no voter's word.
- **A disk's journal is part of its copy.** `voter.BeyondLog` gives its last slot and a bound on its entries. Two other logs must have passed that slot and read those entries, or the archive must give them under a seal.

## The options

| option | outcome |
|---|---|
| Make a voter with any shortfall not ready | The testers' proposal. If a run is lost everywhere, a balancer would drop all three voters, and no dead voter could be replaced. Readiness keeps only the reasons that concern traffic. |
| Wait for more alarms | An alarm comes a second late, which was the cause of one of the bugs. A stopped node's credential cannot read them either. |
| Replay a stopped voter's journal with `consensus.Finish` | Exact, but it needs the window of ids, which a voter lacks after a snapshot. Counting the batches' entries gives a bound that is a little too high, and works for a running voter too. |
| Have the others reach a certificate that they made after the stop | Not enough: they may have pruned the journal's entries, or started from a snapshot past them. |
| Refuse every voter of an earlier release | The runbook's rolling upgrade would never pass its gate, and a damaged voter could not be restored during one. |

An earlier release's readiness is no yes by itself. Its log must reach the others' end, and it must have been ready for two seconds of its own clock without `runs_missing` or `voter_applying_behind`.
A stopped node's credential cannot read those alarms, so there its log and its signatures decide. It cannot say that its folder lies in memory, nor that it lacks roots, and is taken not to. A release still has it read its runs and roots.

A swap waits for the staying voters only for what the outgoing one has and they lack. If that one does not vote, the swap takes nothing away, and needs only their votes. Roots that no source gave count only while another voter has them.

## Cost

`tally status --wait` takes up to a second longer after a pruned voter's restart, and two seconds while a voter runs an earlier release. A release reads the journal once. None of it was timed.
