# review-5: a balance with `prove` was unconfirmed

A model tester paused the voters under load. A learner showed 6,224 with `prove`, and then 5,638, for an account that is only credited.
The cause, fix, test and cost are those of [history-1](history-1.md).
