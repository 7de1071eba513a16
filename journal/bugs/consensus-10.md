# consensus-10: a clock that was set back passed stale data as fresh

- **Found by** a model tester of consensus.
- **How it showed.** A learner that was cut off answered `--max-staleness 2s` once its clock had gone back.
- **Cause.** A view's age was measured by the wall clock alone.
- **Fix.** It is the greater of the ages by the wall and the monotonic clock.
- **Test.** `TestAViewAgesThoughTheWallClockIsSetBack` in `internal/replica`.
- **Cost.** None.
