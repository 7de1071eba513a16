# bailiffs-7: amid an upgrade, a lost disk and a power cut need a resume

A model tester found it on real processes. A notary of the fifth release keeps no note of its voter's last vote.

Open, as a remainder of [sheriffs-2](sheriffs-2.md). It has no test of its own.
