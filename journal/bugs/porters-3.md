# porters-3: an expired hold made a history need the voters' archive

Fixed: a page now proves that an entry is an expiry, to any caller. What is left for legs is [unreached-1](unreached-1.md). The rest of this file is about the first, partial fix.

- **Found by** a model tester of the clients and connectors.
- **How it showed.** With the voters pruned and their archive away, `history`, `statement` and `follow` exited 3, although a learner had the whole log. The fix of [money-2](money-2.md) had caused it.
- **Cause.** A voter had to send again every page that showed a hidden entry.
- **Fix.** For the reader role, the learner proves that each hidden entry is no command, and no voter is asked.
- **Test.** `TestAReaderOfAllNeedsNoVoterForAHoldThatExpired` in `client`.
- **Cost.** One more read at the learner for each hidden entry, 16 at a time. Not measured.
- **What is left.** An owner may not read that entry, so it is [unreached-1](unreached-1.md): it needs a voter that can read the page.
