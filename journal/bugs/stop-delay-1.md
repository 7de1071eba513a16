# stop-delay-1: `stop_delay` did nothing

- **Found by** a model that reviewed the merge of the set-aside work. No release has it.
- **How it showed.** With a delay of 6 s, a learner ended 1.1 s after SIGTERM.
- **Cause.** The merge kept the setting, and dropped the wait with the tests of probes and of systemd's messages.
- **Fix.** The wait and those tests are back.
- **Test.** `TestANodeAnswersItsSupervisorWithNoCertificate` in `internal/node`.
