# Clients for Java, Python and Node

## The problem

Only Go programs had a client that verifies. A new user's first Java program took 11.7 KB of hashing, signature and TLS code before it could check a receipt, a balance and its movements, and it had no failover.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| The wire | gRPC; JSON over HTTP; the Go client's frames | The frames. Debian's gRPC for Java cannot negotiate ALPN, and a call for each payment has neither credit nor joint proofs. The frames need only TLS and protobuf. `Follow` is served only over HTTP, so each makes one HTTP/1.0 request, whose answer has no chunks. |
| One verifier or four | A shared library or a sidecar made from the Go client; a port | A port. A bank's build takes a jar more readily than native code or another process. The price is the same logic four times, which one suite holds together. The three ports have the same files under the same names. |
| Ed25519 in Java | The JDK's, 990 to 1,150 µs a check; Bouncy Castle's, 145 to 175 µs | Bouncy Castle. Each certificate and each attestation takes two checks on the thread that reads the connection, and a busy voter sends hundreds of each a second. |
| Choosing a voter | The Go router, with its copies and detours; one timer | One timer, of at least 100 ms, which doubles while the whole cluster is slow. It is slower to leave a frozen voter, and is a quarter of the code. |
| An id that the voters have forgotten | Look it up at two voters; say "unknown" | Unknown. Every payment here has a reference, so sending it again is safe. |
| A backlog of movements | `SeekHistory`; walking back twice | Walking back twice. It reads each old page two times, needs no node's word, and holds one page for each account. |
| Tests | A suite in each language; one suite with drivers | One suite. A new lie is written once, and meets all four. So there are no JUnit or pytest tests. |

The release archive now holds the source, less the internal tests' data. A list of what the pages link to had gone stale, and a Go program needs the source anyway.

## Speed

All of this ran on one 32-core VM at a load average of 60 to 270, with three voters on loopback, so only the processor times and the rates say much. Each figure is one run.
The wait ends when the result is confirmed.

| Payments a second | Build | Go: median, p99 in ms | Java | Node | Python |
|---|---|---|---|---|---|
| 10,000 | first | 21, 86 | 20, 43 | 54, 203 | 134, 393 |
| 10,000 | last | 3.0, 7.4 | 3.1, 6.4 | not run | not run |
| 40,000 | first, 2,000 at once | 54, 232 | 34, 141 | | |
| 40,000 | first | 39, 361 | 430, 788, and only 36,700 a second | | |
| 40,000 | last | 15, 116 | 11, 85 | | |

Two changes lie between those builds.

- **Java hands results over in batches, to four threads.** It had woken a thread for each, under the router's lock. In a flood on three cores that the voters shared, old and new in turn took 64, 62 and 71 against 56, 57 and 49 µs of processor for a payment,
  and paid 22,600, 20,700 and 21,700 against 24,200, 24,400 and 27,300 a second.
- **A confirmation that is only queued is not overdue.** A profile showed `ProveResult` being called in a healthy flood: after 200 ms each result was read singly, which lengthened the queue that had caused it. All three ports now wait while confirmations of earlier entries keep coming.
  It was not timed by itself. With both, Java's flood on 32 cores paid 90,700 a second at 19 µs each.

The same profile had half of Java's samples in AES-GCM, which is slow until the compiler has reached it. So a process's first seconds are its worst.
On three shared cores Node's flood paid 16,800 a second at 57 µs, and Python's 11,000 at 85 µs. At 10,000 a second both thus use most of their one thread, and their medians are far from Go's.
They check a confirmation's path only up to the first node that a neighbour has proved. That was not timed against checking each whole.

## What went wrong

- **Leaving a cut-off learner became a storm.** To get past one behind a balancer, a client hung up whenever a read was unavailable. Against a cluster that could not start, one Python client made 348 handshake calls in ten seconds. A connection now lives for a second, and a follower backs off. `TestAnOutageBringsNoStormOfConnections` failed in all three ports before that.
- **Not every changed field is a lie.** A barrier's number of leaves can change and its path still fit, and the next unused slot is unused too. The suite names these, and the fields that a client may ignore. A change to any other must be noticed, even where the answer would still be true.
- **"A near miss for every check" was not so at first.** With the Python port noting each refusal, 16 of its 69 checks never refused anything, among them one seat signing a binary certificate twice. Two still have no case: two leaves at one index of a joint proof, and an expiry that is shown as a command.

## Left out

No test reaches a proof of absence by a row of `numbers`, which takes over 65,536 gaps.
The ports do not renew credentials, learn revocations from the log, or check that a node's key is listed. That is the package `enrol`, three more times, and `tally credentials refresh` does the first two.
