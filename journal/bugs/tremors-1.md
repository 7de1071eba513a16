# tremors-1: on a long path with jitter, rare loss still throttles the voters' links

Open: no fix was tried. It is what is left of [herds-6](herds-6.md), whose fix it does not seem to come from.

- **Found by** a model tester of that fix.
- **How it shows.** At 150 ms each way, with 20 ms of jitter, 0.02% loss and 800 commands/s of 4 KB, three runs of three collapsed. One gave no receipt for 20 s. With no loss, or no jitter, all kept up. b15561ff failed its one run too.
- **Likely cause.** A trial for jitter ends after 2,000 packets with no loss. On a long path such rare losses still cut a window that regrows by a packet a round trip.
- **Why it stays.** It was found too late for a change to the congestion control to be tested on narrow links.
- **Test.** `TestRareLossWithJitterIsNotTakenForCongestion` in `internal/net/link/engine` is expected to fail. It passes without the loss.
- **Leads.** On such a path with 1% loss, and on saturated cores, the log has also stood for 17 s while every link was wide open. That was seen three times, and its cause is not known.
  After the fix of [herds-1](herds-1.md), a catch-up on a shared 32 Mbit/s uplink delayed commands by over a second in 5 of 15 tries, against 1 of 15 before. The host was busy, and the last six of each had none.
