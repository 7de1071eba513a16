# lock-1: a data folder stayed locked for a moment after its holder had closed it

- **Found by** `TestACertificateBeatsAVoteThatASurvivorHasCarried`, once, on a busy machine.
- **How it showed.** A learner that was started right after `successor join` exited, since "a node is running in it".
- **Cause.** By reading: the tests run commands in their own process, which also starts nodes. A child has every descriptor from its fork until it runs its program, and the lock ended only with the last one.
  A program that embeds a node and starts children could meet the same.
- **Fix.** The lock is given up before its file is closed. A mark's lock needs no change, since it is waited for.
- **Test.** `TestALockEndsThoughAChildHasItsDescriptor` in `internal/storage/disk` fails without the fix.
- **Cost.** None.
