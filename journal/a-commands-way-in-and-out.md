# A command's way from its client to the lane, and back

## Problem

At 9981875a a saturated client spent 6.1 µs on a command, and one of 300 clients at 40,000/s spent 34. The goals were 3 µs, and 300,000/s from 5,000 clients.
Those are two problems. A busy client pays for each byte and proof. One of 5,000 sends a command every 17 ms, and pays a write, a read and several wake-ups for each, as does its voter.

## How far the figures go

The VM lost 20 to 45% of its time to its host, and had a load of 60 to 400 on 32 cores. Two series ran each change by itself in turn, on five cores.
The same build had a median of 147 ms in one run and 2,670 in the next, so they show nothing of latency. **No change here has been timed on a quiet machine, and neither goal has been shown.**
What follows is counts, shares of single profiles, and one microbenchmark.

## Changes to the product

| change | why | what was seen |
|---|---|---|
| One joint proof for a response's receipts | In a log of 30 million, each receipt had up to 800 bytes of proof | 256 consecutive receipts share at most 1,600. `BenchmarkCheckReceipts`, in turn: 1.7, 2.0 and 1.5 µs an entry, against 3.4, 3.6 and 2.6 |
| Up to four goroutines share a sweep of 64 sockets or more | One read all sockets, at about 9 µs a command on this host. With a voter down, another takes 200,000/s | Not timed apart |
| The sweeper pauses on a `timerfd` in Go's poller | Asleep in the kernel, it kept a processor from the goroutines that it had woken | Within the noise |
| A request after 100 µs of quiet is written by its caller | Each woke the connection's writer | The clients' CPU at 10,000/s: 3.2, 2.5 and 3.3 s, against 3.4, 4.0 and 3.8; in the second series 1.4 and 1.4, against 1.0 and 1.6 |
| Receipts put the client's timer off | It fired for every other command, to find it answered | 139 ticks in 10 s against 693, in the router's model at 133/s |
| Calls that share a live context are not walked | With backlogs, that walk was 10% of a crowd's CPU | Not timed apart |
| A full client refuses before it hashes | Hashing was 22% of the lab in a flood that it mostly refused | 7% in a later flood, at a lower rate |
| Long requests are put together in reused buffers | 1.2% of a saturated voter | Not timed apart |
| A certificate's waiters wait on a channel | A lock wakes them one after another | Not timed apart |

The proof is for any set of entries and not only a range, so that one receipt, two far apart and a batch all take the same code.
The client still gives each receipt its own proof, since callers save those one by one.

## Changes to the lab

| fault | change |
|---|---|
| 5,000 clients dialled at once, each on a thread of its own, and had not connected after nine minutes | 128 connect at a time, and a dial holds no thread |
| Each attachment was allocated and encrypted | They are windows into 64 MiB of random bytes for each sender |
| Senders napped before nearly every command | With many senders a nap lasts at least 250 µs, which counts as latency |
| One worker carried a region's clients and its voter's links | A crowd has up to four of its own. Whether four are enough at 300,000/s is not known |
| After an aborted run, a resend used the closed clients, and the crash hid the cause | Nothing is resent once the run has ended |

A sender now offers 20,000 commands a second and not 40,000, since it does the clients' writes. Above 20,000/s a seed therefore gives other draws from the same distributions.

## Not built

- **Requests of encoded entries, in one buffer from TLS to the disk.** In a flood from three clients, decoding and gathering commands was 1.3% of the voters' CPU, and the copies in admission and the intake 1.7%.
  A voter takes in only a third of the log. The client would also have needed both encodings, for earlier voters. A crowd's commands must be copied together anyway.
- **The sweep's epoll set inside Go's poller.** Each arrival would wake a thread again, which [sweeps](client-sweeps.md) are there to avoid.

## Wrong guesses

- That any event may put the timer off. The look at a silent voter backs off as it waits, so each new command moved it again, and the client left a paused voter 85 ms later. `TestMovesAwayFromAFailedVoterAndBack` caught that.
- That the quiet before a request can count from the start of the last write. Where a write takes over 100 µs, a whole burst then goes one by one.

## Where the time is now

With 5,000 clients, sending responses was 23% of the voters' CPU, half of it the kernel's write, and the sweep 16%.
With three, the two together were 9%. Sending on the links was about 20%, and plain copies 10%, of which the links' were the largest part.
