# A client judges a voter only against another voter

## Problem
When its voter dies, pauses or slows, a client must move within tens of milliseconds. When the whole cluster is slow it must not
add work. From one connection's timings the two look the same.

## Options
1. A timeout, then fail over and resend everything. Reasoned about only: every stall longer than the timeout moves all clients
   at once and doubles the load.
2. Voters report their own latency, and clients pick the least. Reasoned about only: a voter that has lost its clients has no
   measurement to report, and a hung one cannot report.
3. Races. A late command is copied to the next voter within a small budget. A voter is left only when another has answered the
   same ping, or the same command in under half the time. It gets its clients back by keeping up with copies of real commands.

The third was built. The router has no I/O or clock, and `client/router_test.go` drives it on a modelled cluster at 10, 133 and
5,000 commands a second. With a takeover of 85 ms, no command takes over 150 ms under any of six faults, the client moves once,
and it returns. In a stall of the whole cluster it does not move.

## What went wrong
Each of these now has a test in the model.

- **A head start counted as a win.** A voter was left because it lost to a copy sent earlier, just before a stall. The model found it.
- **Overload left a backlog of five seconds.** The client refused new commands only within a second of a voter saying "full", and
  a settled window draws that answer less often. With 400,000 commands/s offered for 6 s, p99 was still 2.1 s in the seventh second
  after the end. Admission now goes by the queue's age, and takes one command for two receipts. In the same run p99 was 39 ms in the
  second second after the end, and 195,000 to 256,000 a second were saved after the first second of overload. Refusing everything while the queue is old
  would have rejected commands after a mere outage; the old rule rejected 169 in the model.
- **Pings were the storm, not hedges.** Hedges had a budget from the start. But a late command also pinged all three voters, again
  after every pong: 177 pings for 10 commands in a modelled stall of a second. With 3,000 clients, p99 in `crowd.json` was
  599 ms, with 38,000 hedges. Now only the client's own voter is pinged, four times a second at most, and the others only if it is silent.
  The next run had p99 52 ms and 12,000 hedges. Both were single runs of 12 s on a busy machine, and the second met no long pause,
  so the model is the better evidence.
- **A client blamed its voter for its own pause.** On a pool of VMs, 50 ms of garbage collection in the clients' process grew into
  2 s of slow receipts. A timer that fires late now gives the connections up to 30 ms to be read.

## Not solved
If the bottleneck is the link from a client to its voter, no voter says "full". The backlog is then bounded by `MaxPending`, and
not by its age.
