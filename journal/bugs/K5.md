# K5: two containers on one host could label a bare mount point

**Found by** a model, in an earlier review of the project's known issues.

**How it showed.** By reading: they counted as two hosts, and would prune into it.

**Cause.** Hosts were told apart by their addresses.

**Fix.** They are told apart by the kernel's boot id. Since a reboot changes that, a node labels only on a mark that another has left since its own.

**Test.** `TestTwoNodesOnOneHostCannotLabelAnEmptyMountPoint` in `internal/node`. `TestAFolderIsUsedOnlyOnceTwoHostsHaveFoundIt` in `internal/storage/store`.

**Cost.** Nodes that share a kernel need `tally archive init`, unless they are on loopback addresses. Sandboxes with kernels of their own still count as two hosts.
