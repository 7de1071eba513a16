# purses-8: a grown file with ids and references stopped before its new lines

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** An account with a float of 10 got 99 and paid 99 people, 500 times. The first 45,000 lines were booked before, and the ids expired at 27%. 9bca2f6 had paid such files.
- **Cause.** The command read the funds once for each chunk, and tried to foresee what each line would do to them. Whatever it could not foresee sent the later debits singly.
  Here that was a duplicate. In [tills-2](tills-2.md), [tills-11](tills-11.md), [second-1](second-1.md) and purses-1, -2, -3 and -7 it was something else, and each had got a rule of its own.
- **Fix.** Those rules are gone. A wave is chosen only when the one before is saved, by the funds that its accounts then have, and no line in it pays into an account that it debits.
  If the funds hold a debit back in a chunk that is resumed or has shown a repeat, the lines whose id is saved or whose reference is booked go first, all together.
  This also ends a fault that the tester saw by reading: under a mandate, a credit to an account that was overdrawn beyond its limit was counted in full.
- **Test.** `TestDebitsThatWereBookedBeforeTravelTogetherOnASmallFloat`. `TestFilesThatOverlapAndAreInterruptedHaveTheResultsOfTheirOrder` holds random files against their lines one at a time, with kills, lines that arrive late, mandates and funds that cannot be read.
- **Cost.** A round trip for a read before each wave that has two debits of a busy account. Where the funds run short it is two, and under a mandate a few more ([wallets-7](wallets-7.md)). Up to 8,192 look-ups for a chunk with repeats.
  The tester's file took 3.2 s. At a round trip of 12 ms, 100 rounds of a credit and 99 debits took 10.5 s, against 8.9 s before and 8.8 s with the command of 9bca2f6 (one run each).
  So the longest file of that shape that ends before its ids expire is about a sixth shorter.
  Debits that are refused for their payees still count against the funds within a wave, so on a small float they go a few at a time. Any of them might have been booked, so that is the price of the order.
