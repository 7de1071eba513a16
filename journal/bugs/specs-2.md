# specs-2: the guard against memory snapshots waited for an event that Linux no longer sends

Partly fixed: voters no longer depend on the event, within the limits of consensus-2. Learners still do.

**Found by** a model tester, who read the code against the specifications.

**How it showed.** By reading: a running voter that is reverted notices nothing on a current kernel.

**Cause.** It relied on the uevent `NEW_VMGENID=1`.

**Fix.** The counts of [consensus-2](consensus-2.md) need no help from the kernel. Where the event does come, the voter's mark now shows a loss, where it used to look like a reboot. The docs no longer promise the event. `/dev/vmclock0` and the kernel's log were not tried, for lack of a hypervisor.

No rule can do the same for a running learner. It must answer while it is cut off, and after a revert its memory, disk and mark are those of a learner that was suspended and cut off.
It can be asked before any message reaches it. Its answers name their index and are true of that, and a reader that gives a receipt or asks for a barrier gets no older one. A learner that starts again waits for a barrier anyway.

**Test.** Those of consensus-2, and `TestANewVMGenerationErasesTheMarks` in `internal/recovery/mark`. The learner's part is the expected failure `TestALearnerThatGoesBackWithItsMemoryExposesNoLessThanBefore`, in which a paused process plays the snapshot.

**Cost.** Two voters that both get the event count as two losses.
