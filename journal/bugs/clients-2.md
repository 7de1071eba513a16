# clients-2: the next page of a history was "invalid" at a learner that lagged

- **Found by** a model tester of the clients.
- **How it showed.** The read ended there, and a current node was never asked.
- **Cause.** A start that the node had not reached was the caller's fault.
- **Fix.** Node and client treat `start` as a least index, unless a barrier has shown it to be past the end.
- **Test.** `TestTheNextPageOfAHistoryWaitsForANodeThatLags`.
- **Cost.** With no barrier, a start past the end is unavailable after 5 s.
