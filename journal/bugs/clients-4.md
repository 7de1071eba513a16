# clients-4: a replaced voter that came back kept clients from the two that worked

- **Found by** a model tester of the clients.
- **How it showed.** Every submit waited until its deadline, though the settings listed live nodes.
- **Cause.** The client asked for handovers only while no voter was connected, and always at the first node that answered.
- **Fix.** It asks while no voter grants credit, and each node in turn.
- **Test.** `TestARetiredVoterKeepsNoClientFromTheSeatedOnes`.
- **Cost.** In an outage each client asks a node twice a second.
