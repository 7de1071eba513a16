# ci-12: the race detector crashed in tests with a simulated clock

The gate's run of CI on b9b2d736 failed in `internal/api` under the race detector. The summary named no test, and the rest of the output was cut, so the cause is inferred.
The package had ended with no `--- FAIL`, `panic:`, `fatal error:` or race report.

## Cause

Go 1.26.8 runs all the timers of a `testing/synctest` bubble in one context of the detector (`unlockAndRun` in `runtime/time.go`). Only one thread may use a context at a time.
But a timer that is already due is run by whichever goroutine sets or reads it, so two can run at once. The binary then dies with `ThreadSanitizer: CHECK failed` or `SIGSEGV:`, and the summary knew neither.
[Go's issue 78156](https://github.com/golang/go/issues/78156) reports that message, and is open. Ten packages of the race lane use bubbles, and three tests of `internal/api` run whole clusters in one.

| evidence | result |
|---|---|
| The test in `tools/testdata/duetimers`, on Go's own runtime | It crashed in 10 of 10 runs |
| The same with the overlay | It passed 10 of 10 |
| The three tests, once each, on a runtime that counts timers of one bubble that run at once | 2 such moments, in `TestAuditQueriesWorkOverPlainJSON` |
| The three tests, on Go's own runtime | 25 runs passed, and 51 more of two of them, so the crash itself was not seen there |

Other ways to end so were looked for. The package has no `TestMain`, and no node in its process calls `os.Exit`. Signals go through `os.Process`, so none reaches a reused process id.
With two clusters at a time the test binary took under 1 GB and its nodes about 5 GB, so the ten that 32 cores allow fit the machine.

## Options

| option | verdict |
|---|---|
| Leave such tests out of the race lane | They are the only ones that put a whole cluster under one detector. |
| Run them on one processor | It stops the crash. But they share their binaries with tests on the real clock, which would starve. |
| Give each processor its own context, as for other timers | The detector would no longer see a bubble's timers as ordered, which could bring new reports by chance. |
| A lock around a bubble's timers, by `go test -overlay` | **Chosen**, as `tools/race-overlay.sh`. No test changes, and neither do the installed Go and the product. The script fails once Go has changed those lines. |

The summary now knows both messages, and gives a package's last lines when it knows nothing else.

## A test that took a refusal for a payment

On starved processors `TestAReadAtTheVoterThatGaveTheReceiptSeesTheCommand` saw a balance of 1 after two payments. That looked like a stale read, but the test never looked at the payment's answer.
With the other two voters paused for 3 s, the voter answers `unavailable`, and the test failed with the same message. With a pause of 1 s it passed.
It now demands each receipt, and the tests that post JSON send a refused command again under its id.
The tests that write raw frames to one voter still fail if it has no quorum for that long.
