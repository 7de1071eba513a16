# Five small wrong answers

Model testers reported these as leads, with no script.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A statement from past the log's end was empty and "proved". `balance --before` there blamed the voters. | The start was lowered to the end, and only an index that read as a day was checked. | `ErrInvalid`. The command checks each index, and exits 2. That costs a read of a certificate. | `TestAReadThatCannotBeMeantIsRefused`, `TestAnIndexPastTheLogsEndIsRefused` |
| In Go, a negative `MaxStaleness` turned freshness off. | It was rounded to zero. | `ErrInvalid` | `TestAReadThatCannotBeMeantIsRefused` |
| After an error, `Book` gave the code `ok`. | That is the zero value. | `ledger.Unknown` | `TestABookingThatFailsIsNotOKAndItsIDSettlesIt` |
| With `--unproved`, a statement hid a movement on one node's word, with no mark. | The mark was on the page, which the caller never sees. | `Movement.Unconfirmed`, which the command prints | `TestAMovementThatIsHiddenOnOneNodesWordSaysSo` |
| `ErrClash` was described as "not saved", though another credential of the owner may have booked the payment under that id. | Wording | The error and the manual say to look the id up. | none |
