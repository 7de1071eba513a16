# drills-2: `release` and `restore` let the only sound copy of an entry go

**Found by** a model tester of the operator's tools. The manual admitted it (inventory-7, inventory-52).

**How it showed.** One bit of an old entry flipped on two running voters. The third was released or restored, and no node had the entry.

**Cause.** A voter counted on its word and a root. Whoever answered at a seat's address counted too, so one voter could count twice. And any folder about which a node could not answer passed for just deleted.

**Fix.** Each voter syncs the range, drops it from the cache, and checks it against its leaves (`Store.Reread`, the call `ReadCopy`), mending what it can. It counts from after its last damage, and only if it holds the seat that was asked. A folder passes for deleted only if it is no longer listed.

**Test.** `TestAVoterWithDamageThatItHasNotFoundIsNoCopy` in `internal/testing/oldcluster`, `TestAVotersCacheIsNoCopy` in `internal/retention`, `TestOneVoterBehindTwoAddressesIsOneCopy` in `internal/ops/backup`, and `TestAFolderThatCannotBeComparedPassesOnlyIfItIsGone` in `internal/ops/operator`.

**Cost.** `release`, `replace` and `restore` take as long as the voters need to read that range, at full speed. The effect on latency was not measured. Voters of earlier releases do not count.
