# history-4: queries waited for a paused voter until they timed out

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** On a busy log, 34 of 1,068 queries exited 3 while two voters worked.

**Cause.** From its third round a query asked all three, and waited for the third with no limit.

**Fix.** Once two answers are apart, the third voter has 250 ms. Later rounds then go without it.

**Test.** `TestTwoVotersThatAreOftenApartDoNotWaitForASilentThird` fails on e0dc65d7.

**Cost.** None.
