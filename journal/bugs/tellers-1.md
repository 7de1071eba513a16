# tellers-1: a candidate with many peers asked no sitting voter, and took two retired voters' history

- **Found by** a model tester of the newest fixes to the voters.
- **How it showed.** After seven replacements, a candidate's settings named the sitting voters last. Two voters of the genesis came back from snapshots of their memory, and it followed them, with no alarm.
- **Cause.** [leads-1-voter](leads-1-voter.md)'s fix asked for later memberships only at the seven addresses of one search. After one false block the log looked recent, so nobody was asked again.
- **Fix.** It asks at every address that it knows (`searchVetted` in `internal/feed/vet.go`).
- **Test.** `TestAVoterInquiresAtEveryPeerHoweverManyAreListedBeforeASittingOne`, which failed without the fix. The tester's script passes.
- **Cost.** While its log is old, a voter calls each of its peers up to once a second, and a silent one anywhere in the list delays its catch-up by 1 s, or 5 s with an empty log. Not measured.

# A later bug of this name: a line that was refused for its payee had the next run pay its neighbour twice

- **Found by** a model tester.
- **How it showed.** Two rows had one account and amount, and the first had a wrong payee. The second run paid the second row again. Rows that differed only in their memos went the same way.
- **Cause.** A line's name leaves out payee and memo, and the sender took the first lines of a name for the booked ones.
- **Fix.** Equal lines with different payees are refused. For memos, the sender reads the booked entries of that name (`internal/ops/bulk/alike.go`).
- **Test.** `TestEqualLinesWithDifferentPayeesAreRefused`, `TestOfLinesThatDifferOnlyInTheirMemosTheUnpaidOneIsSent`. The unchanged script and its control pass.
- **Cost.** Finishing 200,000 such lines, of which 68,380 were paid, took 6.4 s in all. If their entries are gone, the user must make the memos equal.
