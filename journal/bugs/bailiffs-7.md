# bailiffs-7: amid an upgrade, a lost disk and a power cut need a resume

A model tester found it on real processes. A notary of the fifth release keeps no note of its voter's last vote.

It now waits only if a second voter is not [assured](tylers-1.md) either, which needs that one and its notary upgraded. That was not run with both releases.
The rest is open, as a remainder of [sheriffs-2](sheriffs-2.md), and has no test of its own.
