# Retiring and moving a voter

## Refusing a retired voter
A swapped-out credential stayed good until somebody copied a new `ca.pem` to every node. It could read the whole log, and once got a forged batch certified.

- **When.** Not at the membership entry, since the outgoing voter may be the only one with that certificate. A node waits for a certificate of the new membership, which shows that two of its voters hold the change.
- **The proof is fetched, not pushed.** A refusal is at most 64 KiB, which is about 90 handovers. The retired voter keeps the right to one call, the one that the roll call uses.
  It acts only on a certificate of a later membership, so that a liar with a true handover cannot silence a voter that is still needed.
- **Not by revocation.** That needs the authority's key, which no node has.

## Moving
A membership changes a seat's address only with a new key, and verifiers in the field enforce that. All three voters may also have moved while nothing can be logged.

| option | why not |
|---|---|
| A table of moved addresses in every node's and client's settings | A file to copy to a thousand learners. |
| List the configured address whenever it differs | Three voters that restart together would all give up their keys, and need an operator's word. A typing error would be listed too. |
| Try every configured peer in the link's own dialling loop | A dead address costs a second of each round, on every ordinary reconnection. |

So there are two steps. Voters find each other with no log: by the address in a peer's greeting, or by a search of `peers` beside the link, which runs only while the link is down.
Then `tally move` checks that the new address answers, and has that voter ask for a new key with it. The request is a swap from the voter to itself, which the first release reads, and refuses.
