# record-5: over a line of 10 to 20 Mbit/s a statement failed

- **Found by** a model tester of clients' records of requests.
- **How it showed.** Every page was asked of every node, and the copies made each other late.
- **Cause.** Reads were hedged by the clock alone.
- **Fix.** While a long answer is arriving, the next copy waits 5 s, and twice as long each time. A page's patience is extended up to tenfold meanwhile.
- **Test.** `TestAnAnswerThatIsStillArrivingIsNotAskedOfEveryNode`.
- **Cost.** A node that trickles holds a read for 5 s in place of 250 ms.
