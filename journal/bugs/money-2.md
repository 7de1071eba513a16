# money-2: an edited statement verified, and a learner could blank any line

- **Found by** a model tester of the paths of money.
- **How it showed.** A hidden movement could carry any sender and memo, a miscased second key gave other JSON readers another balance, and a learner could mark a payment as hidden.
- **Cause.** `hidden` was taken on trust and its entry's fields were ignored. `encoding/json` takes repeated keys in any case.
- **Fix.** A hidden entry may have only its index and paths. Parts are decoded strictly. A page with a hidden entry is read again from a seated voter, and a learner that hid more is a liar. The line's leaf cannot say why it is hidden without locking old clients out, so `tally verify` counts such lines as withheld and says what is proved of them.
- **Test.** `TestNoEditedStatementVerifies`, `TestALearnerCannotWithholdAPayment`.
- **Cost.** A page with another name's legs or an expiry needs a voter in reach, and is read twice. Not measured.
