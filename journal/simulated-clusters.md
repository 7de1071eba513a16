# Whole clusters on a simulated clock

A cluster test has deadlines, and so has every node in it. A busy machine can starve any of them, and CI retries nothing.
Under `testing/synctest` the clock moves only when every goroutine waits, so starvation makes a test slower and changes no timeout.
A model's trial ran three voters, their notaries, a learner and a client that way. It passed 20 of 20 times in 1.6 s each, and 12 of 12 when starved to 65 s each.

## The seam

| option | verdict |
|---|---|
| A global switch in `net/tcp`, as in the trial | One simulated test at a time, and none beside a test with real sockets. |
| A network in the context | Clients and the voters' links dial with contexts of their own, and would miss it. |
| A table of networks by address | Every dial would find it, but it is global state in the released binary. |
| **A network in a party's settings** | Chosen. It reaches the transport as a proxy does, and `cli.Program` hands it to nodes, connection settings and `tally join`. |

A node with such a network also leaves signals, timerfd and netlink alone, since a wait for the kernel stops the clock. The released binary never sets one.
`testcluster.Simulate` runs the real command line of each node in a goroutine, with real files and TLS, on `kit/memnet`.
There bytes take 1 ms, since with no delay a loop of requests would never let the clock move. A write never waits, since TLS holds a mutex meanwhile.

## What went wrong

- **A mutex stops the clock.** Five tests hung in the first run. A goroutine waited for a lock whose holder waited for the network, which waited for the clock.
  One lock was the `sync.Once` of `enrol.Keeper`'s shared catch-up, which is now a channel. The other was in the client tests' lying learner, which now has a `wait.Mutex`.
  A test that hangs so now panics after 15 real minutes, with every stack.
- **A client that is made by hand dials the real network,** and finds every node refusing. Three tests failed so, and a test of refusals could pass so.
  The kernel's count of opened TCP connections did not change during the 420 runs below, so no moved test does it.
- **It gives no exact replay,** and a race in a test stays a race. `TestOneNodesRefusalEndsNoRead` failed once in ten runs. It read with no freshness at a voter that still lacked the account.
  It now waits for that voter, and keeps its processes. Two tests that read in a like way were left as they were.

## What moved

42 tests ran ten times each, with that one failure. 33 of them moved, with their assertions unchanged: 21 in `client`, 2 in `api` and 10 in `node/enrolment`.
Each of those also passed three times under the race detector. Another 29 passed once, and can move after as many runs.

| the 33 tests, on three cores of a busy host, one run each | wall time | processor time |
|---|---|---|
| processes | 47 s | 116 s |
| simulated | 16 s | 39 s |

The first row's build is from earlier on the same day. Simulated time is not free, since idle nodes still sign and ping. Tests of the archive took up to 25 s, and were left.

## What keeps its processes

- Tests that kill or pause a node. That takes in the tests of `resume --notary` that wait out a lease. A lease also reads the kernel's boot clock, which is not simulated.
- Tests of UDP, sweeps, full sockets and floods. A simulated voter talks as it does through a proxy, and a simulated connection never fills.
- Tests of other releases, outside programs, branches and S3, and of commands that load a stopped node's settings, such as `restore` and `successor`. Those use the host's network.
- The disk-fault drill was not tried.
