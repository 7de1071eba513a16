# Fewer modes

## The problem

A design review of 8b2565ed, by a model, sorted the bug files by package, and found that bugs gather where a mode multiplies the cases.
Five cluster versions were live, with 79 checks of the version in 54 files, and nine of 53 known issues named an upgrade or an old release.
A new cluster could start in three ways: on its notaries' word, on an operator's `tally resume`, or on rollback markers that `tally init` left for voters on loopback.
The README said that each voter needs a notary, and its own `tally init` made none.

## One way to start

| option | why not, or what it cost |
|---|---|
| Keep loopback clusters without notaries | A trial then behaves unlike a real cluster: after a reboot of its machine it waits for `tally resume`. |
| Run the notary inside the voter's process on loopback | The old README's three commands would keep working. But it is a fourth mode, in which killing a voter also takes its notary away. |
| **`tally init` always demands notaries** | Chosen. A script that made a loopback cluster needs three more addresses and processes, and gets an error that says so. |

`LeaveFirstMarks` went. `servertest` and the registry example now start notaries, and `server.Run` runs one: it had refused that role, which only those two tests showed.

Clusters that earlier releases made on loopback still go on without notaries, since an old folder must open. So the code for that stays, and so do its tests.
They make their clusters with `site.Plan.NoNotaries`, which only lab builds offer as a flag. Making the checker's clusters all notarised would have left that code untested.

The runbooks' test of `tally resume` had used a cluster without notaries. The first guess at its replacement, a power cut that costs one notary its data, needs no operator at all: two vouched disks are enough. It now costs two notaries their data.

## Two cluster versions

Under a version before the last, a voter refuses clients' commands (`internal/api/outdated.go`). Reads work, and so do posts and voids, because a hold with no reference blocks the upgrade until it ends.
The refusal is retryable. A final refusal would be wrong from a voter that is only replaying an old part of the log.

The hope was to delete about 1,200 lines. Far less could go. Most checks of the version decide how old entries replay or how old data is read, and must stay for as long as that data opens.
What went is the allowance for old *programs*: a restore that kept the old log on the word of voters which could not be asked to read theirs, and fallbacks in `release`, `replace` and `status`.

About forty tests make old data with the present build, which is far quicker than building each release. `testcluster` therefore lifts the refusal unless a node gets `testcluster.AsReleased`.
For the same reason the upgrade still logs version 5 first where holds with no reference could be placed: that step is cheap, and does not rest on the refusal.

## Two switches for the second release

Both hid the same problem: the tests ran the old mode, and real clusters the new.

**The client's own window,** for a voter that grants no credit, is gone. Most of the router's tests had modelled just such a voter. With a model that grants credit, three cases missed their limits until the model also did what a real voter does: it withdraws its credit when it cannot save, and grants only what its queue holds.
A model that granted unlimited credit while it refused commands as full drew 2.3 million copies for 5,000 saved commands. So the client relies on the credit being honest.

**`AllowRest` stays.** Every real voter rests once its log has switched, and the simulator's voters rest in only one test. With rest always allowed ([the patch](fewer-modes-always-rest.patch)), four of the simulator's tests failed before the run was stopped, two of them on liveness.
In at least one of those no entry was ever certified, where a real voter would not yet rest. The failures were not traced. The next step is to have the simulator allow rest after the first certificate, as the voter does.

## The flags of `tally resume`

None went. With notaries the command is needed only when they cannot vouch, and each flag is then a statement about something that Tally cannot see.

| flag | what Tally cannot find out |
|---|---|
| `--never-restored` | whether a disk is current, when its notary is lost or reset |
| `--without`, `--notary` | whether a silent voter or notary will come back |
| `--old-host-off` | whether a host that does not answer is off or only cut off |
| `--no-witnesses`, `--without-learner`, `--without-archive` | what a silent witness holds |

`--witnesses N` only makes the check stricter, so deleting it would break scripts for no gain.
