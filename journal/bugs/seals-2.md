# seals-2: an invitation from before the upgrade outlives the revocation of its admin

Open: only the changelog was corrected.

**Found by** a model tester of the fixes to credentials.

**How it showed.** The token still joined, against the changelog's word.

**Cause.** Earlier releases did not log who invited.

**Fix.** None is possible. The changelog now has the step: revoke those names too.

**Test.** None.

**Cost.** None.
