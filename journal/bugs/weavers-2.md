# weavers-2 and 3: what the fixes of brokers-2 and brokers-3 broke

Both were **found by** a model tester of those fixes, in 3 of 3 runs.

**weavers-2.** A sender was stalled, its batch was closed, and the file was run again without its unpaid line. The stalled sender then paid that line.

- **Cause.** A sender that finds every line paid records a run of no lines, and that replaced the close which the stalled one would have found.
- **Fix.** It makes no run in a batch that was closed by hand. Since [fullers-2](fullers-2.md) it closes that again.
- **Test.** `TestAFileThatIsWhollyPaidLeavesACloseForAStalledSenderToFind` fails without the fix and passes with it. The tester's script passes.
- **Left open.** A run that pays still replaces the close, which is part of [brokers-2](brokers-2.md).

**weavers-3.** Of two equal lines the unpaid one is taken out, and the paid one's memo changes in the same edit. That is now refused.
The file and the log are then those of [brokers-3](brokers-3.md), in which a bill stays unpaid, so the refusal is kept as that fix's cost. The message has the way on, and the manual says so.
