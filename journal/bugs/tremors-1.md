# tremors-1: on a long path with jitter, rare loss throttled the voters' links

Fixed in the links' simulator, for jitter of up to an eighth of the round trip. The tester's case on real processes was not run again. It is what is left of [herds-6](herds-6.md), whose fix it does not seem to come from.

- **Found by** a model tester of that fix.
- **How it shows.** At 150 ms each way, with 20 ms of jitter, 0.02% loss and 800 commands/s of 4 KB, three runs of three collapsed. One gave no receipt for 20 s. With no loss, or no jitter, all kept up. b15561ff failed its one run too.
- **Likely cause.** A trial for jitter ends after 2,000 packets with no loss. On a long path such rare losses still cut a window that regrows by a packet a round trip.
- **Fix,** from the [work that is set aside](../set-aside.md). While a link has met no limit, it presumes that a wait of under an eighth of the round trip is jitter. The first slowdown that halves the wait ends that. Under 20 ms nothing changes.
- **Test.** The case "0.02% over 300 ms" of `TestLossWithJitterIsNotTakenForCongestion`, which failed on all three seeds.
- **Cost.** A new link on a long path takes a short queue for jitter until its first slowdown.
- **Leads.** On such a path with 1% loss, and on saturated cores, the log has also stood for 17 s while every link was wide open. That was seen three times, and its cause is not known.
  After the fix of [herds-1](herds-1.md), a catch-up on a shared 32 Mbit/s uplink delayed commands by over a second in 5 of 15 tries, against 1 of 15 before. The host was busy, and the last six of each had none.
