# A key counts while the log lists it

This was first built in [work that was set aside](set-aside.md), and [tested there](testing-keys.md). It was ported without that work's viewers and labelled names. The measurements are of that build, and were not repeated.

## Problem

Thirteen known issues let somebody in or showed too much, each with a test that failed. Most had one cause. A certificate from the root was valid
unless a list said otherwise, and the list compared dates from different clocks. So an old copy of the operator's folder could give a name a second
holder, a fast clock outlived a revocation or blocked a name for a month, and a renewal left a stolen key valid. Each earlier fix had added a case:
reservations of names, notes of early and renewed certificates, a guess at a key's root from its date, a guess at whether a folder was new.

## Decision

`enrol.Judge` is the one rule. It takes a key and its name's row, and says listed, applicant, replaced, revoked or unlisted. Handshakes, reads, the
taking of commands, renewals and publishing all ask it. Applying asks only whether the row has a key.

### How a key from the operator's folder gets listed

| option | verdict |
|---|---|
| Keys in the genesis, and `issue` only while the log runs | Not built. The genesis goes to every client, so it would name every customer, and earlier receipt checkers refuse a new field. Three runbooks issue while the log is stopped, and the log waits for that very key: an expired voter, two lost notaries, and a lost admin. Each would have needed its own way round the rule. |
| A signed list in `ca.pem` | Not built. It is a second list that has to be copied and merged, which is what went wrong before. |
| **The root's certificate is an application** | Chosen. The first node that meets it has it listed. It may connect meanwhile, and submit nothing. One path serves the first start, successors, those three runbooks and the lab. |

The price is that a stolen root key can list keys. It could in every option, since it must be able to bring back an admin. Each such key now shows in `holders`.

### Tenures in place of dates

An application must say what its issuer knew. A certificate now carries a number. It is random and negative if the folder took the name for unused,
and otherwise one above the name's last revocation that the folder knew. A revocation covers the tenures up to its own number. That number is still a Unix time, because released
nodes and clients read it as one, but nothing compares it with a clock.

I first meant to use a plain mark for "new name". An old copy could then issue a dead key, renew it, and so take the name as "the same holder". A renewal
now inherits the random number, and counts only beside a listed key that has the same. It sets the lowest bit, so that a first certificate is never taken for a renewal.

### What stayed

I expected to delete the lists of revocations. They stay for three reasons: they bar a key while the log is stopped, they are all that a client or a
notary can keep current without a log, and a cluster must work beside the last release until its upgrade is finished. What went are
the writing of noted certificates, and the guesses by date. Reservations and the check of the clock before a revocation went too, and came back for the sake of earlier rules ([wardens-6](bugs/wardens-6.md), [badges-4](bugs/badges-4.md)). The code as a whole grew, by the first list, new keys and signed reports.

### A renewal replaces the key

[The first design](enrolment.md) kept the key, because a node that lags would refuse a new one. Now the log lists the new key beside the old. The holder takes it up only when it has a proof of
that, which any lagging node can fetch too, and only once the key is on its disk. Ten seconds after its first use the old one ends. A lost answer or a crash therefore costs nothing, and no file of pending keys is needed.
A lock on the folder keeps processes that share it from asking for two keys. Denial goes by name, so no command in flight is denied.

A read-only folder keeps its key, and so does a holder whom nobody would accept while the log is stopped.

### Signed reports

A report that a relay passes on carries its learner's public key and signature, about 180 bytes. Only voters check them, outside their lock. A learner that has not reached rules 5 in
its own log cannot know that it may sign, so an unsigned report counts if it claims no more than that. A faulty learner can still lie about itself.

## Measured

In `BenchmarkListing`, where each command has another of 256 submitters, applying took 410 ns with the list and 372 ns without, in a first run.
Three later runs gave 541, 500 and 479 ns with it, and 492, 509 and 538 without. The host was busy, and the difference is within its noise.

Four hundred unlisted learners' keys called all three voters at once, with everything on three busy cores. The handshakes took 3.4 s, and every key was listed 50 ms after the last. The log grew by 151 entries of all kinds.
How long a revocation takes with 400 running learners was not measured again. Its way is as before.

By hand, a cluster of 9981875a with 25 learners ran mixed, issued, invited and revoked with the new command, stepped a voter back, and was upgraded. The first list named
a key in use from another copy of the folder, and a name of which the log had no key. The old client then worked with every kept key and with no other, and a rotation replaced all 28 nodes' keys with no alarm at its end.

## What went wrong

- On paper: a voter that is behind could list an applicant whose name had just been revoked, since a name that was never listed has no row to conflict on. Entries that list applicants, revoke or change CAs now all rewrite one row.
- On paper: a new key for each request let any holder change the facts without pause. Voters now pace that by name.
