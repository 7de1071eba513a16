# seals-2: an invitation from before the upgrade outlived the revocation of its admin

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** The token still joined, against the changelog's word.
- **Cause.** Earlier releases did not log who invited, and an unknown admin counted as not revoked.
- **Fix.** Such an invitation ends with any revocation that is dated after it. A revocation does not say whose role it ended, so nothing narrower is safe.
- **Test.** `TestAnInvitationThatNamesNoAdminEndsWithAnyLaterRevocation` in `internal/credentials/enrolment`.
- **Cost.** An honest admin's old invitation can end too, and the refusal says to ask for a new one. A voter of 9bca2f6 makes no such check.
