# anvils-2: a voter with no free descriptor exited just after its readmission

- **Found by** a model tester of the core, in a random run. It is what was left of [quorum-1](quorum-1.md).
- **How it showed.** The voter exited 1, since it could not open the kernel's boot id. By reading, it could also have recorded another host than its own.
- **Cause.** The marks open their files past the disk layer, which waits for a descriptor.
- **Fix.** They wait in the same way.
- **Test.** `TestRunningOutOfDescriptorsChangesNeitherHostNorBoot` in `internal/recovery/mark` fails without the fix. The tester's script passes.
- **Cost.** None while descriptors last.
