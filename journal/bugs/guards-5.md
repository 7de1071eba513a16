# guards-5: notaries served a retired voter

- **Found by** a model tester of the notaries' access rules.
- **How it showed.** After `tally replace c`, c's credential opened 4,095 records at a's notary. When a then lost its disk, it could not rejoin.
- **Cause.** Only nodes that have a log barred retired voters. A notary also took any certificate from the root, whatever the log listed.
- **Fix.** A notary bars them by the same function, from proved memberships. It judges each caller by `enrol.Judge`, on a proved row. It keeps neither across a restart, so while no node answers it serves the root's certificates.
- **Test.** `TestNotariesBarARetiredVoter` and `TestANotaryRefusesTheKeysThatTheVotersRefuse` in `internal/credentials/enrolment`. The tester's script passes.
- **Cost.** A notary asks for a proof every 5 s for each connected caller. A handshake may wait 0.5 s for it.
