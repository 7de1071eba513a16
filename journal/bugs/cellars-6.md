# cellars-6: `state adopt` made a new folder if the node's had been moved

**Found by** a model tester of the fixes of storage and the archive.

**How it showed.** Without `--data` it reported success, and the node's own folder was unchanged.

**Cause.** Opening a store makes one where there is none.

**Fix.** It refuses a folder with none of a store's files.

**Test.** `TestNoStateIsAdoptedIntoAFolderThatIsNotThere` in `internal/testing/oldcluster`.

**Cost.** None.
