# beadles-2: `fence` as root left a mark that the node could not open

**Found by** a model tester that tried the fixes made since e0dc65d7, on real processes. No release has it.

**How it showed.** On a rebooted survivor with a damaged log, `join` then failed with permission denied.

**Cause.** The fix of [masons-3](masons-3.md) opened the mark, which makes one.

**Fix.** A mark that is not there is not opened.

**Test.** `TestFenceMakesNoMark` fails without the fix.

**Cost.** None.
