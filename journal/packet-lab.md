# A lab with real packets

## The problem
The lab relayed streams through a proxy. It could delay and cut them, but no packet was ever lost, so nothing that TCP does about a loss was
ever seen. A prototype with real packets showed the price: at 0.1% loss and 40,000 commands/s, Tally on CUBIC saved 11% of its load.

## Options
| option | for | against |
|---|---|---|
| Model loss in the stream relay | No privileges | It would test our model of TCP, and could not carry UDP links at all |
| netem | The kernel does the work | The kernels that we test on lack it, and it cannot stall one flow by its volume |
| A TUN device for each node | Simple | One system call for each packet: 40,000 commands/s are about 200,000 packets/s |
| **veth pairs and packet sockets, with offloaded frames cut in user space** | One call moves up to 16 frames of 64 KB, and each packet in a frame is still lost by itself | Root or user namespaces |

The prototype of the last had been checked against Mathis's formula (4.68 MB/s against 4.67 at 12 ms and 0.1%) and against separate VMs.

## What changed from the prototype
- **It runs inside the lab's process.** Faults are functions over hosts, and a table for 400 learners has 160,000 links. Workers ask for a link's
  conditions when they first use it after a change. At 40,000 commands/s on a busy machine, frames were late by 0.14 ms at p50 and 0.69 at p99.
- **A client's connection to its own region's voter stays a stream.** It has no delay, so it loses nothing, and 300 clients' small packets would have cost the lab about 1.6 cores.
- **A learner's cap is one queue for all its peers.** The prototype capped each pair of hosts. The downlink's queue is entered on arrival, not on sending:
  booked at sending, a packet that still waited in a slow uplink would have held its place against all others.
- **No thread returns from a namespace.** Root of a user namespace cannot re-enter the machine's own, so each dial takes a thread that then ends.
  Processes start from one thread that lives as long as the network, since a parent-death signal follows the thread.

## Across machines
Nodes used to dial through the lab's proxy there too, which would have kept them on TCP. `--direct` leaves the proxy out, and a `hold` is
made by nftables, on input only: a drop on output is not silent, but fails the sender's call. The table belongs to the lab's netlink socket, so it goes however the lab ends.

## Bytes written
`/proc/PID/io` overstated a voter's writes several times. The lab's build of the node now counts 4 KiB pages at its file system seam, a page once for each sync that it is dirty in.
