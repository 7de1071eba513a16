# Four tests that failed once under load

Their messages were lost. A model ran each test again and again from one binary, on a host at a load of 130 to 690 on 32 cores, and then paused its processes.

| Test | Runs that passed | Cause |
|---|---|---|
| `TestEnrolmentWorksAsWritten`, at `revoke` | over 70, about 20 of them with random pauses | A revoked learner came back into the roster: see below. |
| `TestTheRunbooksWorkOnAnOldCluster`, exit 3 after issuing `b2` | 6, and 3 that went on replacing that voter for minutes | Most likely the runbook's `tally release b`, since that seat's voter is `b1` there. With the line put back, the test failed so at its first run. 32b2b628 had removed it. |
| `examples/settlement` | over 110, about 30 of them with pauses of up to 6 s | Not found. |
| `TestTheOnlyHeadsWordKeepsNoRangeFromAnotherLearner` | all | [Its own dial](testers.md), which had one try of 10 s. The leaf keeps that link by itself, so the dial is gone. The assertions are the same. |

## A revoked learner in the roster

A learner that loses its row asks for a new one before its connections close. The keeper ignored such requests for 5 s. But a voter that was paused passes one on when it wakes, however late.
The learner was listed again, `learner_unreachable` stayed up, and `tally status --wait` never passed.

With one voter paused for 8 s over the revocation, the test failed in 3 of 12 runs. Now a revoked name with no holder gets no row, which is the rule by which `publish` takes rows out. It failed in 0 of 12.
A longer wait in the keeper would only have moved the limit.

Two guesses were wrong. `curl` never missed the TLS alert, in 960 tries. A notary that was paused over the rotation or the revocation broke nothing.
