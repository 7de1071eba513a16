# clerks-5: merged cells and ditto marks were misread in silence

- **Found by** a model tester of the clients and connectors.
- **How it showed.** With `type` and `reference` merged over a command's legs, one leg was booked and the other refused. With `"` for a repeated memo, every second row became part of a memo, and the run exited 0.
- **Cause.** An empty type meant `transfer` even straight after a leg, and nothing looked into a quoted cell of several lines.
- **Fix.** Both are refused by line: a row with no type and no reference after a leg, and a cell of several lines whose quotes stand alone in two rows, or whose last line is like a row up to that column.
- **Test.** `TestWhatCouldBeMisreadIsRefusedOrObeysItsFlag`.
- **Cost.** Such a row needs `transfer` written out, and a true memo of that shape needs one line, or JSON Lines. [bursars-1](bursars-1.md) has the rest.
