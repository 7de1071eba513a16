# drovers-1: a tail never found the present voters for pruned entries

- **Found by** a model tester of the clients.
- **Showed** after all three voters were replaced, with a learner that lacked the old entries as the only live address.
- **Cause.** That of [drovers-5](drovers-5.md). The tail also made its list of voters only once.
- **Fix.** The same, and the list is made again after each failure.
- **Test.** `TestATailFindsThePresentVotersForEntriesThatItsOnlyNodeLacks` in `client`. With the fix taken out of the tail, it dials the retired voters until it gives up.
- **Cost.** None more.
