# Single calls over gRPC and JSON

The goal is at least a third of the rate of 536a348's Go client, for transfers and balances. `BenchmarkPeakCalls` in `internal/api` measures it, with its file
copied into that release's tree. Its callers use generated code on net/http, in one process on the nodes' machine.

A profile of a learner gave 126 µs for a balance over gRPC, of which the handler took 2. The caller spent as much again. The rest was spread over net/http's
goroutines, system calls and the collector.

| try | balances a second over gRPC, on 18 cores of a busy VM |
|---|---|
| as it was | 43,000 to 53,000 |
| an answer's headers, body and trailers in one write, with no deadline for each | 47,000 beside 43,000; with the collector all but off, 96,000 beside 83,000 |
| that, and a learner lets a quarter of a second's garbage build up | 51,000 to 64,000 |
| an HTTP/2 server of our own | Not built. It would save at most the node's half, and have to withstand every abuse that net/http does. |

I expected the system calls to be the limit. It was the collector: both processes had heaps of a few MB, and stopped all their threads many times a second.
The caller's still does. With `GOGC=1000` everywhere, the old Go client made 165,000 a second, and gRPC and JSON 96,000 and 86,000.

Two runs each, old and new in turn, in thousands a second:

| | 536a348's Go client | gRPC | JSON | today's Go client |
|---|---|---|---|---|
| transfers, a quiet 32-core VM | 60, 57 | 23, 31 | 28, 30 | 52, 52 |
| balances, that VM | 101, 93 | 53, 62 | 54, 60 | 54, 56 |
| balances, 18 cores of a busy VM | 188, 177 | 56, 58 | 50, 53 | 101, 106 |

So the goal holds on the quiet VM, at 2.6 times at worst. It is missed for balances on 18 cores, at 3.0 to 3.8 times, where the old client is quicker than on 32.
On the quiet VM that release's own gRPC and JSON were within the goal too, so the gap of 5 and 8 times that was reported for it was not reproduced.

Today's Go client reads balances at a little over half of the old one's rate, since it now checks a proof of each. Parsing the same certificate for every answer was a fifth of
its work, and is done once now.
