# a-bound-on-waiting-slots: a voter stopped voting far below its promised room

- **Found by** a model tester of the core at 02f908de (t-core-1).
- **How it showed.** A voter with a gap stopped after 65,536 slots of tiny commands. They counted for 140 MB of its 1 GiB, and took 455 MB. A voter that applies slowly had the same bound.
- **Cause.** The commit queue had a bound on its length beside that on its memory, and no page named it.
- **Fix.** Each slot counts for 4 KiB, which is about what the tester measured, and memory is the only bound.
- **Test.** `TestSmallCommitsMayFillAllOfTheQueuesRoom`.
