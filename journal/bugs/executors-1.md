# executors-1: a successor dropped a signed payment after one flipped bit

A model tester found it on real processes. The survivor's journal was kept only if it had a sound vote past the log. A damaged vote over two lanes is still an expected failure.

Fixed. The fix belongs to [masons-3](masons-3.md).
