# A learner that was behind answered one balance for each block

**Found by** a model tester at 02f908de, as learners-1. The runs on separate machines had shown it as machines-2.

- **How it showed.** A reader that asked a lagging learner for 100 balances a second got neither an answer nor a refusal for 21 s.
- **Cause.** A plain balance is answered on the goroutine that reads its connection, and waits there for the lock that applying holds. A learner that is behind takes that lock again at once. Every other call, and each ping, waited in the socket.
- **Fix.** A call is not quick while a block is being applied. It then has a goroutine of its own, and all that wait get their answers between two blocks.
- **Not chosen.** The tester's patch refused quick calls while the log was over 250 ms old. That also slows a learner that is cut off and idle, and misses a current one that applies a long block.
- **Test.** `TestABalanceThatWaitsForABlockHoldsUpNoOtherCallOfItsConnection`. Without the fix its connection went silent.
