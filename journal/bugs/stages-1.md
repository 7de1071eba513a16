# stages-1: the alarm for slow commands pointed to the leader, though this voter's disk or notary was slow

- **Found by** a model that tried Tally as a new user, and paused two notaries for 90 ms in every 100.
- **Cause.** A batch waited for its own voter's sync and notary before it was sent, and that wait counted toward the stage `cut`.
- **Fix.** A batch no longer waits for a sync, so a slow disk shows as `sync` or `agreement`. A [named batch](../one-durable-step.md) waits for no notary either.
  The alarm also gives the mean time of the voter's calls to its notary, and names the notary as the remedy once that is over 10 ms.
- **Left.** `tally_stage_seconds` counts the leader's ticket toward `cut`. The dashboard has a panel for the notaries' calls beside it.
- **Tests.** `TestSlowCommandsNameTheirStage` and `TestSlowCommandsNameASlowNotary`.
