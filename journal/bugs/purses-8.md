# purses-8: a grown file with ids and references stops before its new lines

Open: there was no time for a fix.

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** An account with a float of 10 got 99 and paid 99 people, 500 times. The first 45,000 lines were booked before, and the ids expired at 27%. 9bca2f6 had paid such files. Nothing is paid wrongly.
- **Cause.** A debit that turns out to be a duplicate still counts against the funds, as a refused one does in [purses-2](purses-2.md), so the later ones go singly.
- **A possible fix.** Read the funds again after a wave in which a debit was not newly booked.
- **Test.** `TestDebitsThatWereBookedBeforeTravelTogetherOnASmallFloat` is expected to fail.
