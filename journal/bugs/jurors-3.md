# jurors-3: a tail's heartbeat had a smaller index than an earlier answer

- **Found by** a model tester of the core.
- **Showed** with no fault, in about one message of five of a tail over JSON.
- **Cause.** The heartbeat was built before a wait of up to a second, and sent after it.
- **Fix.** It is built after the wait.
- **Test.** `TestATailsHeartbeatIsNotBehindWhatWasShownWhileItWaited`, which fails without the fix.
- **Cost.** None.
