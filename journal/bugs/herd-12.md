# herd-12: each reader of a lagging learner dialled it every 1.5 s

- **Found by** counting dials in `quiet-herd.json`. The readers of 400 learners made 200 a second, for as long as those lagged.
- **Cause.** After a failed read the Go client looks for another node behind the same address. It dialled four times, then every 2 s, and began again after 15 s, though it only ever met one node.
- **Fix.** After three looks that meet only that node, the time between them doubles, up to 15 s. The readers then made 40 dials a second.
- **Test.** `TestAReaderDialsEverMoreRarelyWhereItMeetsOnlyOneNode` in `client`.
- **Cost.** If a balancer gives a reader the same failing node six times in a row, it may take up to 15 s, and not 2, to try again.
