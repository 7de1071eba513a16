# Approvals

A model that tried Tally as a settlement network would not have gone live, first of all because one credential could create money alone.

## What waits

| Option | Verdict |
|---|---|
| A large transfer is refused, and its sender places a hold that only the approver may post | It needs no new state. But it covers transfers alone: legs, funded opens, mandates, credit limits and the rule's own removal would each need another mechanism, or stay as ways around it. |
| A large transfer becomes a hold by itself | Its entry would have lines and a result that is not `ok`, which every history check refuses. Its reference would be taken while nothing is paid, so a resend's `duplicate` would read as paid. Old references lie in runs that never change, so a rejection could not free it. |
| **Any referenced command waits as a hash, and the approver sends the same command** | Chosen. |

The ledger keeps 64 bytes for a command that waits, even for 10,000 legs. The entry has no lines and takes no reference, so `ok` and `duplicate` still mean that money has moved, also to programs that know nothing of approvals.
The approval holds the whole command. So the approver signs for exactly what is booked, a list from a lying node can make it book nothing else, and one receipt proves both names offline.
A rejection or an expiry is an ordinary refusal of the reference, so the rule that stops late tries needed no addition.

The price is that a command reserves no funds while it waits, and its approval may meet an overdraft. A sender who needs the funds kept has a hold approved instead.

## Ways around it

| Way | Answer |
|---|---|
| The issuer opens another issuing account, or grants a credit limit | The first draft had a rule for each account, and missed both. An issuing account's rule is now its asset's. Only the issuer sets it, or a member with an issuing account could impose an approver on everybody. |
| A hold or a mandate from before the rule, or from an earlier approver's time | Each keeps the tenure of the approver that approved it. Under any other, its post or debit is judged afresh. A mere flag [was a way around](bugs/approvers-1.md). |
| A file that is saved again without its leading zeros | A line does not wait beside its other spelling, or [both could be approved](bugs/approvers-2.md). |
| A mandate for an accomplice | Its limit is judged. An approved one then needs no more approvals, or no netting cycle could debit two members that have different approvers. |
| The approver debits under an older mandate | It is refused, since one name would be both. |
| An approval that is long on its way, while the command is rejected and sent again | It names the entry of the wait. |
| Splitting | Not stopped, but by a threshold of 0. A budget for each day was considered: it needs a clock, a carry-over rule and a way to read what is left, and one more day still passes it. |

## Cost

An account with a rule has a flag in its row of extras, which a debit has read anyway. Only that flag, or being issuing, leads to a look-up.

On a quiet 32-core machine, three runs in turn, `BenchmarkTransfer` took 247, 246 and 261 ns at dc8fadfd, and 282, 254 and 261 at 2218b159. So "no slower" is not shown: the median is 6% higher, and the ranges overlap. Approvals are only one of the changes between those builds.
