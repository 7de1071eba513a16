# A birth mark that random bytes do not hit

**The problem.** A genesis names the rules of its cluster's first entry by a mark at the start of its 32-byte nonce. Each mark began with the one
before, and that of rules 5 left six random bytes. The first mark of rules 6 added one byte, so one in 256 clusters of 8b2565ed passed for born under rules 6.
A model's review showed it on real processes: the release's `tally init` gave such a genesis at try 329. Two new voters then logged rules 6 at entry 0, and the
released voter stopped for good. A successor had the same odds of changing its rules.

**What a mark must do.** Released clients read only whether the nonce begins with `rules 2\n`, and then demand proofs from the first entry on. They refuse a genesis with an unknown field.

| Option | False hits | Random bytes | Verdict |
|---|---|---|---|
| One more byte after the mark of rules 5 | 2^-8 of the last release's clusters | 5 | The bug. |
| All six remaining bytes | 2^-48 | 0 | No room for rules 7, and two successors of one plan could share an id. |
| Those six as a hash of the rules and the other fields | 2^-48 for each version | 0 | A successor that disowns its parent needs the last three. |
| A field of its own, or version 2 of the genesis | none | 32 | Every released client and receipt checker refuses the file. |
| `rules 2\n`, eight fixed bytes, and the number | none of rules 3 to 5, 2^-64 of rules 2 | 15 | Chosen. |

A nonce of rules 1 is random throughout, so no mark inside the nonce can be out of every nonce's reach. For those the odds are 2^-128.
`SuccessorNonce` now changes a random byte that would spell a later mark, so its rules are its parent's whatever was drawn.

**The price.** A released node reads the new mark as rules 2. Given a folder from the new `tally init`, its voter would have logged rules 2, with no notaries
and no listed keys, while new nodes beside it relied on both. Letting new voters raise the rules afterwards would not help three old ones. So the first three voters'
settings have `"version": 2`, which every release refuses at its start. A node that joins later stops at the first entry, as before.
This build reads the number in the mark and refuses later rules itself, so rules 7 need no such step.

**Left as it is.** One in 2^32 clusters of rules 4 passes for rules 5. Released nodes read it so too, and all nodes must agree.
