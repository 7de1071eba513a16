# K2: a successor dropped a thin learner's entries from the first lost attachment on

Partly fixed: it takes a finished upgrade, and one full survivor or backup, which the loss of two voters always leaves.

**Found by** a model, in an earlier review of the project's known issues.

**How it showed.** Only a thin learner and the two lost voters had an entry with an attachment. `found` refused until `--give-up` named that entry and all after it.

**Cause.** The attachment is gone for good, and the entry's leaf commits to its hash. So later receipts hold only if full nodes keep that entry thin, and they all refused to.
A thin entry hashes like a full one, so those refusals are all that keeps a relay from stripping attachments.

**Fix.** `found --without-attachments` carries such entries as they are, and lists their indexes in the genesis, under the cluster id. Each refusal now excepts just those:
in the feed, the store, adoption, backups, the archive, the API and the Go client. Later successors inherit the list. Packs always hold those entries thin, so that all nodes write the same bytes.
It takes a flag, since a full learner that nobody has fenced may have the bytes.

A model fixer then found that the Node.js example refused a real tail with such an entry, and that the checker computed another cluster id. Both know the list now
(`examples/node/lost.test.mjs`, and tests in `check/spec` and `check/judge`). The checker's operator passes the flag, and its judge demands that no full survivor had shown a listed entry.

**What is left.** Earlier releases cannot read the list, so it waits for rules 3. With no full log at all, `found` has no source to carry entries from; that was not attempted.

**Test.** `internal/ops/successor/lost_test.go` and `verify/lost_test.go`. `TestASuccessorIsFoundedOnAThinLearnerAlone` is expected to fail.

**Cost.** Format: a genesis with the list, and packs with such entries, are unreadable to earlier releases. Other genesis files and their ids are unchanged. Speed was not measured.
