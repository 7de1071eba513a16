# readers-3: with no voter in reach, a stale look-up could not say that the last payments were saved

- **Found by** a model tester of the fixes to the client.
- **How it showed.** `lookup --stale` and `find reference --stale` timed out for a payment that no state hash had passed, and named only dead connections.
- **Cause.** The fix of [money-6](money-6.md) needs a voter or a state hash for the result, and the timeout replaced its message.
- **Fix.** As in [readers-2](readers-2.md): the entry is shown, with its result marked as one node's word. Without `--stale` the error says that the entry is saved.
- **Test.** `TestAStaleReadWithNoVoterTakesALearnersWordAndSaysSo`.
- **Cost.** Such a read waits 2 s.
