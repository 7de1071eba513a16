# outside-38: the first transfer after a long sleep ends as unknown

Fixed for `tally dev`. It is open for three hosts that are paused together.

- **Found by** a model's study of outside failure reports.
- **Showed** as an unknown outcome for each new id, for five minutes after a sleep that stopped the monotonic clock.
- **Cause.** Such a sleep looks like a step of the clock, which a voter believes only once a peer confirms it. All three doubted the same step, so each new id was too far ahead.
- **Fix.** `tally dev` tells its voters that they read one clock, and they then believe its steps at once. The [set-aside](../set-aside.md) fix did that for any cluster on loopback addresses, and so also for those of the tests.
- **Test.** `TestVotersThatShareAClockTakeCommandsAsSoonAsTheyWake`. The same steps without that word fail, and are the expected failure `TestVotersOnThreeHostsTakeCommandsAsSoonAsTheyWake`. No real sleep was tried, and no test moves the clock of `tally dev` itself.
- **Cost.** Under `tally dev`, a wrong step moves log time at once, and not after five minutes.
- **What is left.** Three hosts that were paused together read just what three would whose time server has leapt. To believe the first at once is to believe the second, which ends holds for good. A client's id is no proof, since it may have the same time server.
