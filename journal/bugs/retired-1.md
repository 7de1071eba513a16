# retired-1: a new key's first payment never left three retired voters

- **Found by** a new case of the conformance suite, which the Go client failed.
- **Showed** once all three voters were replaced and still ran. A client with the first day's folder, whose key had never been used, got an unknown outcome for two minutes, though the folder listed the present nodes.
- **Cause.** A voter holds a new key's stream for 5 s while it waits for that key's listing, which a retired one never sees. The client hung up after 3 s and dialled again.
  It took each open connection for a voter that takes commands, and so never asked for handovers.
- **Fix.** Only a voter that has answered a ping ends the search. Those that have not are asked for handovers too, so a folder that lists no other node finds the voters as well.
- **Test.** `TestANewClientFindsThePresentVotersThroughRetiredOnes` in `clients/conformance`, seen to fail without the fix.
- **Cost.** A small read each half second, while no voter has answered.
