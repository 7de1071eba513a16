# clients-6: over a slow link, a tail that was 1 MiB behind never yielded an entry

- **Found by** a model tester of the clients.
- **How it showed.** It exited 3 after 10 s, though bytes arrived all the time.
- **Cause.** The 10 s were for a whole message.
- **Fix.** Each 40 KiB renews them, which is a least rate of 4 KiB/s.
- **Test.** `TestATailWaitsForABatchThatIsStillArriving`.
- **Cost.** A node may slow a tail to that rate.
