# executors-4: a thin learner with a full disk stayed stuck after a give-up

A model tester found it on real processes. It had no room to set its part aside. The tester's script no longer sets up, and a copy that waits for `disk_full` passes.

Fixed. The fix belongs to [coopers-4](coopers-4.md).
