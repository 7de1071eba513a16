# standstill-1: on saturated cores the log did not start again

Partly fixed.

**Found by** a model tester, whose log stood for 101 s while another cluster took the cores. That seed's faults end in a power cut. Replayed beside 60 busy loops, the log stood until those ended.

**How to see it.** Start three voters and their notaries on two cores, kill them, delete their marks and start them again. Then give them all `nice 19` beside four busy loops, which leaves a voter 2 to 4% of a core. With `nice 13` or `16` the log went on within 8 s.

**Causes.**

- Dials, calls to a notary and roll calls had fixed limits of one to five seconds. Each handshake was given up shortly before its end, and begun again, and the other end did its half for nothing.
- A log that stands has each voter ask its witnesses every 0.7 s, with nine or more new handshakes. So the standstill took the processor time that would have ended it.
- Each hedge opened up to 128 slots beyond the last hedge's, and one term took 256 decisions to close. A leader that had restarted also counted as live again whenever its status was 300 ms old.

**Fix.** Those limits, and the pause between the questions, leave out the time by which the process wakes late. A hedge reaches from the leader's last cut, and a leader's restart is not forgotten.

**Effect.** Before, nothing was saved in three runs of 43, 63 and 153 s. After, the log went on after 38 and 28 s, and in a third run not within 153 s.

**Tests.** `TestPatienceLeavesOutTheTimeByWhichTheProcessWakesLate`, and `TestHedgesThatFindNoQuorumOpenNoFurtherSlots` in the simulator, which was seen to fail before. No test starves real processes, since it could only assert a speed.

**What is left.** The questions to witnesses still have a fixed 6 s, and a server's handshake 10 s. In the third run both kept expiring, and the notaries' roll calls did not finish. The wait for witnesses also begins again after each silence of 2 s: in the simulator, voters that run for a tenth of the time and pause for up to 2.4 s never finish it.
We left both alone, since they are what gives a witness its time. Keeping the connections to witnesses open through a standstill is the next thing to try.

**The stalls of 17 to 45 s with 1% loss** had no restart, and [were not reproduced](inventory-12.md). Voters 300 ms apart, with that loss, 800 commands/s and 24 busy loops on two cores, had a longest gap of 2.3 s. The widening hedges fit them, which is not shown.
In the simulator, repeated pauses of all three voters gave gaps of about 15 times the mean pause, and slow syncs gave none of their own. With a price on each message, a voter near saturation could stay there after one pause, on lanes that were passed on needlessly.

**Its open test.** `TestTheLogGoesOnWithinAMinuteOfAPowerCutOnSaturatedHosts` shows the restarted wait in the simulator. With each voter running for a tenth of the time, the longest gap in two minutes was:

| pauses of up to | 0.3 s | 0.6 s | 1.2 s | 2.4 s |
|---|---|---|---|---|
| no restart | 2.5 s | 8.6 s | 5.7 s | 9.7 s |
| after a power cut | 6.8 s | 13 s | 28 s | all of it |

Allowing only one restart of the wait would end that case. We did not, since a voter cannot tell a peer's pause from a second partition, after which a witness needs its time again.
