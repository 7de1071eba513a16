# tails-2: a learner that had just started outlasted SIGTERM by over 10 s

- **Found by** a model, with the checker's faults cut down to stops and pauses of learners. It showed in 3 of 1,111 stops on saturated cores. Two of those left their goroutines' stacks.
- **Cause.** A connection answers plain balances one after another, on the goroutine that reads it. Until a node's first matching hash, each of them waited there for up to 2 s.
  The waits added up, and the connection noticed no stop until its buffer was empty.
- **Fix.** Such a read waits on a goroutine of its own, as those that wait for a confirmation do, and so ends with its connection.
- **Test.** `TestAReadDoesNotWaitInLineForTheFirstMatchingHash`, which fails without the fix.
- **Cost.** None.
