# K7: a false word to `tally resume` forked the log if no witness objected

Partly fixed: every running learner of this release that knows a voter's address is now heard. If no witness in reach holds a later certificate, no rule can help.

**Found by** a model, in an earlier review of the project's known issues. A model tester of resume found the case of the newer CA.

**How it showed.** The voters went back to copies from before `tally credentials delegate`. A learner that had enrolled since could only dial out, and the command ran from a folder that had seen none of this. It resumed.

**Cause.** The voters refused that learner's handshake, and it had no other way to show its certificate.

**Fix.** A certificate proves itself, so a learner whose call fails shows it on the protocol that asks for no credential. The voter verifies and keeps it. Nothing that is unproved is noted, so a stranger cannot block a resume.
A voter now also holds each such certificate against its own signatures at once, and not only when the command asks.

**What is left, and why.** If every holder of a later certificate is off, went back too, or knows no address of the restored voters, then all that is in reach is, bit for bit, a site that lost power when the copies were made.
That site must be resumed, also while some learners are off. `--witnesses N` lets an operator demand more of them. Only a person knows the rest, and the timer is the choice not to ask one.
For the same reason a learner of an earlier release, or one that saw the log stop twice with no barrier in between (but see [ledgerbook-5](ledgerbook-5.md)), counts for no witness: it may have copied its last entries from the disks in doubt.

**Test.** `TestALearnerOfACAThatTheDisksDoNotKnowStopsAResumeFromAnyFolder` in `internal/ops/operator`.

**Cost.** A new field in that protocol, which earlier builds ignore. While the log stands, one more handshake a second from each learner that a voter refuses.
