# K2: a successor drops a thin learner's entries from the first lost attachment on

Open: a fix is possible, but it changes the archive's format and the genesis. It was surveyed, and not written.

**Found by** a model, in an earlier review of the project's known issues.

**How it shows.** Only a thin learner and the two lost voters had an entry with an attachment. `found` refuses until `--give-up` names that entry and all after it. The learner keeps them in `abandoned-ID/`.

**Cause.** The attachment is gone for good, and the entry's leaf commits to its hash. So later receipts hold only if the successor's full nodes keep that entry thin, and they all refuse to.

**What a fix takes.** A thin entry hashes like a full one, so those refusals are all that keeps a relay from stripping attachments. They are in the ranges, the stripes, the store, adoption, backups, the archive's packs and the Go client.
Each would need a signed list of the excused indexes. That belongs in the genesis, whose new field would lock out all earlier learners and clients, and packs that hold such entries would be unreadable to earlier auditors.
Booking the same commands again under new leaves needs none of that, but it voids the same receipts and forks from what the learner has served.

**Test.** `TestASuccessorKeepsAThinLearnersEntryWhoseAttachmentIsLost`, which is expected to fail.
