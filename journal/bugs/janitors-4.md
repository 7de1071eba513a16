# janitors-4: `fence` took a bare mount point for the disk if the node's folder was named by a link

- **Found by** a model tester of the operator's tools. It is what was left of [keepers-2](keepers-2.md).
- **How it showed.** With the volume not mounted, `fence --config LINK` exited 0, and the successor had 125 of 1,141 entries. Both commands did say that there was no log.
- **Cause.** The note of a voter's volume applied only to a data folder that was spelt the same.
- **Fix.** Both paths are compared without their links, by the tools and by a voter that starts.
- **Test.** `TestABareMountPointIsRefusedUnderAnyNameOfItsFolder` in `internal/recovery/mark` fails without the fix. The tester's script passes.
- **Cost.** None.
- **Limit.** By reading, a path that differs between a container and its host still counts as another folder, like the mistaken `--data` of [K6](K6.md).
