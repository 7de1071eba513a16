# janitors-9: an audit that stopped at the archive's last seal released a last copy

- **Found by** a model tester of the operator's tools. It is what was left of [granaries-5](granaries-5.md).
- **How it showed.** The archive had lost its newer seals, and a later pack was damaged. `replace` said to keep the disk until an audit passed. That was "sound from index 0 up to 4096", and the voters started at 28,672.
- **Cause.** `replace` did not say how far the audit must reach, and the audit did not name the packs that it left out.
- **Fix.** `replace` names the index, also as `audit_to`. The audit counts the entries in later packs, and is incomplete if they are more than a writer leaves unsealed, which is 64 packs.
  With fewer it still exits 0, since an archive that is being written, or a copy of one, looks the same.
- **Test.** `TestAnAuditCountsThePacksThatNoSealCovers` in `internal/ops/audit` fails without the fix. `TestAnOutgoingVotersDiskIsKeptUntilTheArchiveIsAudited` now demands the index.
  The tester's script goes by the exit code alone, and still fails. A copy that follows the new advice passes.
- **Cost.** Two more listings for an audit. A script must compare the audit's `size` with `audit_to`.
- **Limit.** Voters still raise no alarm for a lost seal. The next one that they write covers the same packs.

**Since then.** It has been ended at its cause: see [one rule for deletion](../one-rule-for-deletion.md).
