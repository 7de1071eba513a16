# wallets-7: under a mandate, a clearing file with ids stopped part-way

Ended by [named batches](../bulk-sender.md). See `TestDebitsThatAreRefusedForTheirPayeesTravelTogetherOnASmallFloat`. The notes below are from before that.

- **Found by** a model tester of the last fixes to bulk files and the ledger.
- **How it showed.** At a round trip of 12 ms, an account got 20 salaries, paid them and was refused one larger line, 400 times. 30% were paid before the ids expired.
- **Cause.** The holder of the mandate searched for the funds to the cent, in about 25 round trips for each wave.
- **Fix.** It asks only about the amounts that decide the wave: the debits, and then their running sums, eight at a time.
- **Test.** `TestNarrowedFundsDecideDebitsAsTheTrueOnesDoInFewQuestions`, `TestPayrollsTakeFewWavesByTheFundsThatVotersTell`. What is left: `TestDebitsThatAreRefusedForTheirPayeesTravelTogetherOnASmallFloat`.
- **Cost.** Such a wave takes 4 round trips for its reads, and at most 10. The tester's file took 56, 57 and 58 s beside other tests, barely within the horizon of 60 s, and 36 s in the tester's run of 9bca2f6's command.

Why the rest stays. A line's own id must be logged with its own command, once and before it expires, and commands in flight together are saved in any order.
So the only way to keep the order is to wait, and any file can be long enough to outlast its ids, as it could at 9bca2f6. Three ways to end that were weighed, and none was built:

- **Stop waiting once time is short,** and name the overtaken debits. A later payee then gets an earlier one's money with no other sender about, depending on the day's latency, and no run can take that back.
  The stop books nothing wrongly, and lists the lines for a new file, which pays them in order.
- **Fill each id with an opaque entry,** and send the lines under the ledger's count, as in [payments-5](payments-5.md). Whoever looks up such an id would find no payment, and pay again.
- **Let the ledger order them.** That needs a wrapper around the command, which then clashes with the same id sent in any other way.

A file with references and no ids keeps its order, waits for nothing and never expires.
