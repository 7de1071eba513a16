# access-known19: a branch's word was called proved

- **Found by** a model tester.
- **How it showed.** With a false branch listed in the settings, `tally balance` showed its amount with "Proved to your branch" and `"all_proved": true`. Histories, statements and past balances said the like, the last two without naming the branch.
- **Cause.** The Go client filled in `Proved` for a branch's answer, so that the code for proved answers could serve both.
- **Fix.** It leaves `Proved` nil or false, and a statement and a past balance carry the branch if any part came from one. The command names the branch in text and JSON. A statement that is redirected to a file asks no listed branch. Listing a branch still asks for its word in other reads, so whoever holds a key of the owner at that address can still show a false balance, marked as not proved.
- **Test.** `TestNoCommandCallsABranchsWordProved` and `TestNoCommandThatPaysCallsABranch` in `internal/branch`, and `shown`, which every test there reads through.
