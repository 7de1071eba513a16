# tools-6: a thin backup could be put on a voter

**Found by** a model tester of the operator's tools.

**How it showed.** The refusal said to set `"thin": true`, and with that the restore deleted the voter's attachments.

**Cause.** The restore looked at the setting and not at the role.

**Fix.** A voter's credential takes no thin backup, and the message no longer names the setting.

**Test.** `TestAThinBackupRestoresOnlyAThinNode` in `internal/ops/backup`.

**Cost.** A restore needs the node's credential.
