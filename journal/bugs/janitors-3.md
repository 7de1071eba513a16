# janitors-3: a give-up by root had no effect

- **Found by** a model tester of the operator's tools.
- **How it showed.** The nodes ran as a service user. `tally archive give-up` exited 0, and they never pruned again. Their alarm went on asking for that command.
- **Cause.** The new folder belonged to root, so they could not list it.
- **Fix.** What root writes to an archive's folder goes to that folder's owner, with the folders above it.
- **Test.** `TestWhatRootWritesBelongsToTheFoldersOwner` in `internal/storage/archive/bucket` fails without the fix, and takes root. The tester's script passes.
- **Cost.** One `stat` for each object that is written to a folder.
- **Limit.** It does not help if the archive's own folder belongs to root, or another user writes there. `restore` and `fence` by root also leave files that a node cannot open, but that node then names them.
