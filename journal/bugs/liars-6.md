# liars-6: `tail` waited on replayed certificates

**Found by** a model tester, on real processes of e0dc65d7 beside a mock learner.

**How it showed.** A learner sent the certificates of a few quiet seconds, one every 8 s. The tail printed nothing for minutes.

**Cause.** Any later certificate counted as proof that the log was idle until now.

**Fix.** Each proves that only for the log time that it adds, so the tail leaves a node that is 15 s behind. A learner that gives one true entry every few seconds still keeps a tail; that lead is open.

**Test.** `TestATailLeavesALearnerThatDolesOutOldCertificates` fails on e0dc65d7.

**Cost.** While log time stands still, an idle tail changes its node every 15 s.
