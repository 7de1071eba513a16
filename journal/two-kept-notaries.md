# A resume keeps two notaries

## The problem

[The lease](a-notary-that-was-away.md) left [two forks](bugs/replaced-notaries-fork.md), and made safety rest on a clock. Both needed two replaced notaries, or one and a seat that was left out.

## The argument

Two paused notaries beside their voters' snapshots equal a cluster with one seat down, which must go on. So no rule can help after two silent notaries have been replaced, and the replacement itself must be refused.
If two of a permit's seats keep their notaries, each of those records its voter's part in the permit. Any old quorum includes one of them, and its snapshot is refused. That needs no clock.

## The options

| option | verdict |
|---|---|
| Keep one notary, and rely on the lease | The forks above. |
| Keep two, and delete the lease | It would end the lease's stops too. But an operator with two silent notaries must then call one destroyed, and cannot tell that from one that is cut off. Nothing would guard that word. |
| **Keep two, and keep the lease for a false word** | Chosen. |

## What the first plan missed

It was to change one number, from one kept notary to two. A model that built it found these:

- **A voter takes a reset notary at the old address by itself.** A plain `tally resume` then gave its permit with no wait and no warning, so the lease guarded nothing in just the case for which it was kept. The voter now reports when it last spoke to the notary of its listed key, and any permit with fewer than two sound notaries waits.
- **A fresh host may have another address.** So a notary counts as kept by its name. A voter forgets the name that it has left, so the notary of a new name is appointed first, while the others' names can still be compared.
- **A notary of a new name at the old address looked kept** to a second run of the command. The voter now says that its appointment is not the logged one.
- **A wiped voter's sound notary does not count.** That voter opens a new record, and the old one stays where a snapshot left it.
- **62 s was too short.** A clock may be slewed by a twelfth. The lease then lasts 65.5 s, and a wait of 72 s at least 66.5 s.

## The simulator

Its operator used to switch off every replaced notary. It now destroys only as many as the rule demands, and the rest run on with no lease at all. It passed 15,000 seeds of `notarised-any` and 4,000 of `notarised-sitting`, which left a replaced notary running 3,813 times.
With one kept notary in place of two, `TestNotariesThatAPermitReplacesAreNoQuorum` fails, and that is a planted bug of R18.

## The cost

- Two lost notaries need their old names and `tally notary reset`. So does one that is lost beside a seat that is left out ([forks-8](bugs/forks-8.md)).
- A resume waits for up to 72 s, and no longer 62. It also does so after two notaries were reset, or one beside a seat that is left out or wiped, where it used not to wait.
- A voter of the last release reports neither the reset nor the appointment, so those two guards begin with its upgrade.

## What is left

The word that a notary is destroyed may be false while its lease fails too. That is the known issue `undead-notary`.
