# bursars-1: ditto marks in two columns swallowed a row, or its reference

- **Found by** a model tester of the fixes to bulk files. The merged holds were a lead from the fix of [clerks-5](clerks-5.md).
- **How it showed.** `1,4,10,",S2,"` was booked with no reference, and marks in two columns of two rows made the second row a memo. Holds whose `type` was merged became transfers. A true memo with a line such as `Units 4, 5, 6, High Street` was refused.
- **Cause.** The check needed both marks in one column, and took any two numbers for accounts. Only a leg made an empty type below it doubtful.
- **Fix.** A cell that starts and ends with a separator or a line end is refused if its row lacks cells, or if it has several lines and a separator at either end. A line with words for `from` or `to` is no row. A row straight after a hold needs its type; no other type has a transfer's columns.
- **Test.** `TestWhatCouldBeMisreadIsRefusedOrObeysItsFlag`.
- **Cost.** A true memo of that shape needs JSON Lines, and a transfer after a hold needs `transfer` written out.
