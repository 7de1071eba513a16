# approvers-1: an earlier approver's mandate passed under the next approver

- **Showed.** The issuer had its approver approve a large mandate for that same approver on the issuing account. The rule then went to another name, with a threshold of 0. The first approver went on creating money alone.
- **Cause.** A hold or mandate kept only a flag that it had been approved, and not by whom.
- **Fix.** A rule counts its changes of approver, and a hold or mandate keeps that count. A change of the threshold or timeout alone ends no approval.
- **Test.** `TestANewApproverIsNotBoundByWhatTheLastOneApproved`.
