# posts-read-otherwise-the-second-time: the same command could not finish a file of posts

- **Found by** a model tester, at 02f908de (clearing-8).
- **How it showed.** The second run said "unknown asset", or read a yen post in euros and called the file another.
- **Cause.** A post's asset came from its hold, which the first run had ended. What was not found was taken to be in the first row's asset.
- **Fix.** An ended hold is read from its entry, and nothing that was not found is assumed.
- **Tests.** `TestTheSameCommandFinishesAFileOfPosts`.
