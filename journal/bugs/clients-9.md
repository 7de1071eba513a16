# clients-9: commands waited for ever at a voter that was cut off

- **Found by** a model tester of the clients.
- **How it showed.** After all connections were reset, up to 16 commands of a client stayed at the voter that had connected first.
- **Cause.** A benched voter that was not home was taken to have had its commands moved.
- **Fix.** Benching always moves them, once for each burst of refusals. See also [stress-1](stress-1.md).
- **Test.** `TestNoCommandIsLeftAtAFormerHome`.
- **Cost.** None known. Not measured.
