# K22: revocations could be lost, undone or learned late

Partly fixed: a revocation that was never logged is still lost on a node that loses both copies of `trust.json` while its `ca.pem` goes back.
No fix is possible on that node: every file that held the revocation is gone, so it has the bytes of a node that was never given it. `revoke` exited with 3 and asked for `publish`.
The operator's folder still holds it, and its next `publish`, `issue`, `renew` or `revoke` logs it.

- **Found by** a model tester of the known issues, from the docs and the code.
- **How it showed, cause, fix and tests.** `trust.json` now has two copies ([access-2](access-2.md)), a renewal undoes no revocation ([leads-2](leads-2.md)), and the command asks every 30 s and not every hour ([callers-3](callers-3.md)).
- **Cost.** As given there.
