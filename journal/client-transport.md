# Plain frames for the Go client, HTTP/2 for everyone else

## Problem
The first version sent commands on the RPC library's bidirectional stream and made reads as unary RPCs, both over HTTP/2.
A client of the reference load sends 133 commands a second, so nearly every command travels alone, and the cost of one
message is the cost of one command. Timing each call showed the same for reads: a balance took 1.0 ms whether it came
through the Go client, gRPC or JSON, although the learner only looks one record up.

## Submit: both built
The framed stream carries the same protobuf messages behind a four-byte length, and the server's session code is shared.
The RPC client is `client/stream.go` of commit a598052. It was put back into commit 062af31, so that nothing else differed.
Three runs each on an otherwise idle 32-core VM: `steady.json` cut to 8 s, 100,000 accounts and one learner.

| | RPC stream | Frames |
|---|---|---|
| CPU of the three voters, a command, set-up included | 252 to 270 µs | 171 to 173 µs |
| p99 | 33.7 to 43.6 ms | 30.1 to 30.2 ms |
| p99 in region a | 27.4 to 36.0 ms | 20.6 to 21.4 ms |
| CPU of the load generator and its clients | 58 s | 45 s |

Frames won. The RPC stream stays on the server for other languages.

## Reads: both built
`tally-read/1` is a transport for the RPC library, so handlers and role checks are not repeated. The HTTP/2 reader is commit
bcf55b0, and the framed one ad1adca. One run each, on a busy machine (load average 32):

| | HTTP/2 | Frames |
|---|---|---|
| one balance read, p50 / p99 | 0.98 / 2.01 ms | 0.25 / 0.58 ms |
| peak balance reads a second | 31,000 | 83,000 |

Tails stay on HTTP/2: their messages are large, and they need its flow control.

## How far down can one message go?
A third of a voter's profile was the API, and almost a quarter was the Go scheduler. Before writing an event loop we measured
a bare TCP server with none of Tally in it: 100 connections, 10,000 requests of 1 KB a second, replies released every
millisecond. One run each on the busy machine; the program was not kept.

| Server | CPU a request, 32 threads | 4 threads |
|---|---|---|
| a reading and a writing goroutine for each connection | 79 µs | 67 µs |
| one goroutine writes all replies | 50 µs | 48 µs |
| that, and our own epoll loop that reads every 0.8 ms | 46 µs | 45 µs |
| our own epoll loop that wakes a goroutine for each connection | 86 µs | 80 µs |

We had expected the event loop to be the large gain. It was the shared writer, which is 70 portable lines, so that was built first.
The loop [came later](client-sweeps.md), and did gain on a quieter machine.
The table also bounds the target of 52 µs for all three voters: on this VM, one read and one write for each of 300 separate
clients take nearly all of it.

## What went wrong
- The read connection first pinged only when it had heard nothing. A server that kept answering slow calls then heard nothing
  itself, and closed it. A test on a fake clock found this.
- curl showed a broken transfer in place of "too large", because the refusal came in mid-upload. Draining the body after the
  handler passed the test by luck, since the handler had closed it. It is now read first.
- We took the ceiling of about 84,000 reads a second for the learner's, and removed a timer from its path: no change, so that was
  undone. The limit was the benchmark's own process, with a tiny heap and 32 threads. With 8 threads it reads 111,000 a second.
