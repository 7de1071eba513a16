# dials-4: two healthy voters saved nothing beside a third that they could not call

Fixed, under rules 3 and later. The fix is ported from [the work that was set aside](../set-aside.md).

- **Found by** a model tester of the core, under random faults.
- **How it showed.** A firewall dropped new connections to one voter, and the other two restarted. They stayed "catching up" until the third was paused.
- **Cause.** The third had a certificate that neither had kept, and said so. A voter that is behind neither hedges nor takes commands, and the certificate could come only over a connection to the third.
- **First fix.** A voter that had stood at one slot with a peer for 3 s no longer counted as behind, and the two decided those slots again. That was unsafe if the third had been rebooted or was a term ahead,
  since its claim might be the only sign that one of the two had gone back to a snapshot ([ballots-5](ballots-5.md)). A second model tester met those cases in 2 of 30 turns.
- **Fix.** A stalled voter repeats the two signatures of its last certificate to each peer that is behind or unheard (`proveBase`). One of the two peers signed it, so by R5 that one's journal leads there, and the other fetches it from that one.
  If the signer has forgotten it, it meets its own signature and records a loss. Before rules 3 that is not held against a proven voter, so such a cluster still waits.
- **Tests.** The three `TestTwoVotersGoOnBeside…` tests in the simulator: a plain third, a rebooted one, and one that is a term ahead. The last two were seen to fail before the port.
- **Cost.** Two small messages each time that a stalled voter repeats itself. No new kind of message.
- **bailiffs-4.** The port deleted the first fix. A model tester showed that two upgraded voters then waited for a third of the fifth release, so it is back. `TestTwoVotersGoOnBesideSuchAThirdThatIsNotYetUpgraded` fails without it.
