# guards-6: one client made a notary take 300 MB

- **Found by** a model tester of roles and limits.
- **How it showed.** Forty status requests of 4 MB, side by side, were denied only once they had been read.
- **Cause.** A notary had a voter's limit on requests, though none of its calls takes more than a few bytes.
- **Fix.** It refuses a request of over 64 KiB, or one that could inflate to that, before it holds it.
- **Test.** `TestANotaryHoldsNoLargeRequest` in `internal/node`, seen to fail without the fix and pass with it. The tester's script passes.
- **Cost.** A compressed request to a notary may have only 63 bytes.
