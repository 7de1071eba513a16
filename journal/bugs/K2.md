# K2: a successor dropped a thin learner's entries from the first lost attachment on

Fixed, unless the archive has also lost entries that the survivors have pruned.

**Found by** a model, in an earlier review of the project's known issues.

**How it showed.** Only a thin learner and the two lost voters had an entry with an attachment. `found` refused until `--give-up` named that entry and all after it.
With every full node and backup lost, it founded nothing.

**Cause.** The attachment is gone for good, and the entry's leaf commits to its hash. So later receipts hold only if full nodes keep that entry thin, and they all refused to.
A thin entry hashes like a full one, so those refusals are all that keeps a relay from stripping attachments. `found` also began every estate with a full log.

**Fix.** `found --without-attachments` carries such entries as they are, and lists their indexes in the genesis, under the cluster id. Each refusal now excepts just those:
in the feed, the store, adoption, backups, the archive, the API and the Go client. Later successors inherit the list. Packs always hold those entries thin, so that all nodes write the same bytes.
It takes a flag, since a full learner that nobody has fenced may have the bytes.

A model fixer then found that the Node.js example refused a real tail with such an entry, and that the checker computed another cluster id. Both know the list now
(`examples/node/lost.test.mjs`, and tests in `check/spec` and `check/judge`). The checker's operator passes the flag, and its judge demands that no full survivor had shown a listed entry.

With no full survivor, the estate starts from the empty log, and all of it is carried: from the archive, and then from the thin learners' files.

The flag at first waited for rules 3, since earlier releases cannot read the list. That dropped confirmed entries to spare an upgrade, so the operator now chooses under any rules.
Learners and commands of both earlier releases were given such a genesis: they stop at once, and name the unknown field.

It was also tried with learners that end before the archive does, a new voter killed three times as it started, a wiped surviving voter, and founding again.

**What is left.** If the archive has lost entries that the learners have pruned, nothing can be carried past them. The voters would have to start from a learner's snapshot with no archive behind it,
which `found` refuses of a full learner too. That was not attempted.

**Test.** `lost_test.go` and `thin_test.go` in `internal/ops/successor`, and `verify/lost_test.go`. Those for thin learners alone, and for rules 1 and 2, were seen to fail without their fixes.
`TestASuccessorIsFoundedOnAPrunedLearnerThoughTheArchiveHasLostAPack` is expected to fail.

The first tests need the flag, so they cannot run on the code before it. Instead 29 parts of the fix were undone, one at a time.

| parts undone | what failed |
|---|---|
| 2: the list in the cluster id, and its check | `TestTheClusterIDCoversTheLostAttachments` |
| 16: the client's tail, history and entry; the API; a statement's row; taking and checking a backup; writing and reading a pack; repair; and in `fence` and `found` the flag, the list, a survivor's list, counting a node as full, and two guards of attachments that exist | the first tests in `lost_test.go` |
| 11: checking a statement's file; the feed's fetch, poll and sender; the mesh's stripes, ranges and server; adoption; a voter's first start on a folder; packing thin what the node has whole; inheriting the list | a test that was added for it. Nine were seen to pass the first tests, and the fetch and the pack were not tried on those |

**Cost.** Format: a genesis with the list, and packs with such entries, are unreadable to earlier releases. Other genesis files and their ids are unchanged.
With no full survivor, `carried` is as large as the log. Speed was not measured.
