# readers-2: with no voter in reach, a stale history or statement failed if an entry was hidden

- **Found by** a model tester of the fixes to the client.
- **How it showed.** With all voters down, `history --stale` and `statement --stale` exited 3 for an account whose hold had once expired.
- **Cause.** The fix of [money-2](money-2.md) needs a voter to confirm every hidden entry.
- **Fix.** `--stale` sets `Config.Unconfirmed`. If no voter confirms a node's word in 2 s, the read takes it and says so. A voter that answers still overrules it.
- **Test.** `TestAStaleReadWithNoVoterTakesALearnersWordAndSaysSo`.
- **Cost.** Such a read waits up to 2 s for each page. A Go program that does not set the field still gets `ErrUnavailable`, and so does `tally follow`: they cannot know that nothing was withheld.
